# checkpoint-link-pointer-repeats-output

Status: fixed

- **Found by:** a model.
- **How it showed:** If a symbolic link among the matches names the newest checkpoint, a retry gets the link of the step before,
  and repeats output, with exit 0.
- **Cause:** A link was refused as a checkpoint, so the one before stayed.
- **Fix:** A link is saved if it leads to a match that is saved with it.
- **Test:** `a_pointer_comes_back_with_what_it_names` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** None.
