# cancel-of-taken-over-run-confirmed

Status: fixed

- **Found by** a model, testing the service.
- **How it showed.** `submit --cancel` at a run's first service exited with 0 after a standby had taken the run over, and the run
  went on.
- **Cause.** Any ended run counted as stopped.
- **Fix.** A run that has ended here because it went on elsewhere gives 409.
- **Test.** `a_cancel_is_not_confirmed_for_a_run_that_has_gone_on_elsewhere`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** None.
