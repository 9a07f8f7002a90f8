# checkpoint-pointer-replaces-data

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A trainer renames its folder `ckpt/5` into place, and then a small file `ckpt/latest` that names it.
  That file becomes the checkpoint, and the saved folder is removed. The retry starts from step 0, after the output of the
  first five steps, and the run succeeds.
- **Cause.** Each rename was a whole checkpoint, which replaced the one before.
- **Fix.** The last eight matches that were renamed into place, and are still there, are saved together. What is left is
  [checkpoint-of-several-renames-cut](checkpoint-of-several-renames-cut.md).
- **Test.** `checks/cases/checkpoint-pointer-replaces-data`, which fails with 0.3.0.
- **Cost.** A command that removes none of its checkpoints has up to eight in the state, and they are read for each save.
