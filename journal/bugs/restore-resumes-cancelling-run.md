# restore-resumes-cancelling-run

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** The database loses a confirmed cancel, as in a restore, while the run is still in its `finally`. The replica
  takes the cancelled root for a dead one and resumes it, so the run deploys and succeeds.
- **Cause.** A supervisor looked for the note of a cancel only as its term began, and believed its row after that.
- **Fix.** A supervisor that has seen a cancel writes it back. A replica that reaches the database anew also looks for the notes
  of its running runs.
- **Test.** `a_cancel_stands_that_the_database_forgets_during_finally` (crates/cli/tests/service/database_faults.rs), and
  `a_cancel_stands_that_the_database_forgot_before_the_runs_replica_saw_it` (forgotten.rs).
- **Cost.** One read of the store for each running run after a reconnection. Speed not measured.
