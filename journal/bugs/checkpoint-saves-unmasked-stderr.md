# checkpoint-saves-unmasked-stderr

Status: fixed

- **Found by:** a model.
- **How it showed:** A command with `checkpoint` prints its secret to a `stderr` that is read. The log and the reader get ***,
  but the run's state gets the secret in clear.
- **Cause:** The transcript was saved as it came from the pipe.
- **Fix:** That of `stderr` goes through the mask before it is sent.
- **Test:** `a_secret_in_stderr_is_saved_masked` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** A second copy of `stderr` on the scratch disk, for a command with secrets.
