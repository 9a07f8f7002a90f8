# short-listing-overlaps-attempts

Status: fixed

- **Found by** a model.
- **How it showed.** With `--backend command`, a listing that leaves a cut-off machine out is taken as proof that it has
  ended. Its command starts again at once, with no wait for the lease or for `stop`, so two attempts write at the same time.
- **Cause.** A machine that one listing left out was reported as `exited`, and destroyed.
- **Fix.** It is reported as unaccounted for, like a pod that has vanished. Its lease decides, and it is stopped once its run
  releases it.
- **Test.** `the_users_program_starts_stops_and_lists_engines` (crates/orchestrator/tests/orchestrator/command.rs).
- **Cost.** The work of a machine that has really died always waits for its lease. If it had a protected `once` command, the run
  also waits up to two minutes for it to come back before it fails.
