# withdrawn-token-returns-on-new-replica

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** Replicas without `--token-file` share the first one's token through the database. If that token is
  withdrawn and replaced in every replica's file, the next new machine accepts it again.
- **Cause.** The database kept the first replica's first file for good.
- **Fix.** Each replica looks at its file as it starts and once a second, and stores it if it has changed. A file that came
  from the database follows later changes, so a replica that started in between loses the old token too. Each change has a
  number, so that a restored database is put right by a replica that knows a later one.
- **Test.** `access::replicas_that_copied_the_default_token_follow_its_withdrawal`, in `crates/cli/tests/service`.
- **Cost.** One small read a second for each replica without `--token-file`.
