# wait-cuts-stdout-at-resume

Status: fixed

- **Found by:** a model, testing the clients.
- **How it showed:** `submit --wait` is still printing a failed run's log when somebody resumes that run, which then succeeds.
  It exits with 0, but has printed only the `stdout` from before the failure.
- **Cause:** `stdout` and `stderr` each saw an end of their own, and the status was asked for after both.
- **Fix:** After the status, the client checks that it has all of `stdout`, and follows on if it hasn't.
- **Test:** `a_follower_that_lags_behind_a_resume_prints_all_that_the_success_has` (crates/cli/tests/service/printing.rs).
- **Cost:** One more request for each `--wait`.
