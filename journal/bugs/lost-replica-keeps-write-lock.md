# lost-replica-keeps-write-lock

Status: fixed

- **Found by:** a model.
- **How it showed:** A replica's machine is lost between two packets of a statement. PostgreSQL waits for the rest under no
  time-out, with the writers' lock held, so no other replica can accept, start, cancel or end a run.
- **Cause:** PostgreSQL has no timeout for a client that falls silent within a statement.
- **Fix:** A writer that has given up waiting ends a holder of the lock that has waited 3 s for its client.
- **Test:** `a_writer_that_falls_silent_within_a_statement_loses_the_lock` (crates/cli/tests/service/database_faults.rs).
- **Cost:** Writes stall for 10 s first.
