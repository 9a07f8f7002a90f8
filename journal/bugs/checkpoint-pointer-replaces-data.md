# checkpoint-pointer-replaces-data

Status: fixed

- **Found by:** a model.
- **How it showed:** A trainer renames its folder `ckpt/5` into place, and then a small file `ckpt/latest` that names it. That
  file becomes the checkpoint, and the saved folder is removed. The retry starts from step 0, after the output of the first five
  steps, and the run succeeds.
- **Cause:** Each rename was taken for a whole checkpoint, which replaced the one before.
- **Fix:** The last eight matches that are still as they were renamed are saved together. A snapshot gives way to a rename that
  follows at once. `checkpoint-of-several-renames-cut` is left.
- **Test:** `a_pointer_comes_back_with_what_it_names` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** The state holds up to eight checkpoints of a command that removes none, and each save reads them all. A save begins
  0.2 s later.
