# full-disk-keeps-large-submission

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The data folder and SQLite's temporary folder (`/var/tmp` by default) are on one disk, which is full.
  The oldest run that is due has a submission of 90 KB, in its program or parameters. The result: each round logs "database
  or disk is full". Nothing expires, not even small later runs, so queued runs wait until an operator makes room.
- **Cause.** At 0.3.0: crates/service/src/queue/database/sqlite.rs:93 wraps each job in a savepoint, whose journal spills to
  a temporary file beyond 64 KiB. `secure_delete` makes it hold every freed page. retention.rs:48-49 then tries the same
  first row for ever.
- **Fix.** SQLite keeps its temporary data in memory.
- **Test.** `checks/cases/full-disk-keeps-large-submission`.
- **Cost.** Not measured.
