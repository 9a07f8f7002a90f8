# checkpoint-repeats-early-output

Status: fixed

- **Found by:** a model.
- **How it showed:** A command renames a checkpoint soon after its start, prints a line and fails. That line is saved as if it
  had come before the rename, so the retry gives it twice, with exit 0.
- **Cause:** The pipes were watched only once the process was running, so its first writes were never reported.
- **Fix:** They are watched before the launch. That no write followed a rename is believed only of a pipe which is unused, or
  has had a write reported.
- **Test:** `what_follows_a_checkpoint_at_the_very_start_is_given_once` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** None.
