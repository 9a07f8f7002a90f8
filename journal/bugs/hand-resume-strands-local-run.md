# hand-resume-strands-local-run

Status: fixed

- **Found by** a model, testing backups and resumes of a service without replicas.
- **How it showed.** A served run with local state prints a part under `offshoot resume` by hand, and fails again. Every `submit
  --resume` then fails with "Resume the run again to start the file afresh". So does a run from a backup that was copied while its
  root printed.
- **Cause.** A resume started `stdout` afresh only for a state in object storage.
- **Fix.** It does so for any state.
- **Test.** `a_run_with_local_state_is_resumed_after_it_has_printed_by_hand` (crates/cli/tests/service/old_backups.rs).
- **Cost.** A resume of a run that has printed reads its journal once more.
