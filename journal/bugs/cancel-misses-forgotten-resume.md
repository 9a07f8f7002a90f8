# cancel-misses-forgotten-resume

Status: fixed

- **Found by** a model, testing restores of the replicas' database.
- **How it showed.** A failed run is resumed, and the database is restored to before that while the root works. `submit --cancel`
  exits with 0 and stops nothing. The run goes on to its `once` deployment, and is shown as `failed`.
- **Cause.** A cancel left an ended row as it was, without a look for a later root.
- **Fix.** With replicas it looks in the store for a later term with no ending, and without them for a live root in the run's
  folder. The run is then opened again, only to be wound up.
- **Test.** `a_cancel_reaches_the_root_of_a_forgotten_resume` (crates/cli/tests/service/forgotten.rs), and
  `a_cancel_reaches_the_root_of_a_run_that_the_database_has_as_ended` (old_backups.rs).
- **Cost.** A replica needs the store to answer the cancel of a run that has ended without success.
