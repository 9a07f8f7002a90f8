# replica-spoils-database-restore

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** The database is lost. The operator runs `CREATE DATABASE` and then `psql -f dump.sql`. In between,
  anyone submits a run with an upload to a replica that is still running. The result: it makes new tables and accepts the
  run. `psql` exits with 0 after 45 errors, since the rows clash, and every run of the dump is 404.
- **Cause.** At 0.3.0: crates/service/src/queue/database/postgres.rs:115,153 makes the schema at every reconnection, not only
  at the first start. Nothing ties a database to its `--state` from the bucket's side.
- **Fix.** Tables are made only at a first connection, and only for an unused prefix.
- **Test.** `checks/cases/replica-spoils-database-restore`.
- **Cost.** Not measured.
