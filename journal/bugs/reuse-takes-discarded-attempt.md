# reuse-takes-discarded-attempt

Status: fixed

- **Found by** a model, testing others' leads.
- **How it showed.** A test passed after a migration that a retry took back, and failed after the true one. `--reuse` gave it the pass.
- **Cause.** A note was written when its command exited, and nothing took it back.
- **Fix.** A step's new start withdraws its note. A command that waits for others is taken only if it started after their last attempts had, which covers a run that stopped before it could start again. Notes that can't be read or written to their end are all dropped, since a withdrawal may be missing.
- **Test.** `a_pass_that_a_retry_took_back_is_not_reused` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Some more commands run again after a run with retries or losses.
