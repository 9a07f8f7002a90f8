# checkpoint-changes-kept-files

Status: fixed

- **Found by:** a model, comparing the kept files of a retried command with those of an unbroken one. It was in no release.
- **How it showed:** The run succeeded with other files. Inputs that the command had moved or removed were back. With
  `keep: ["ckpt"]`, all checkpoints before the restored one were missing. Folders had wider modes than the command gave them.
  A link made with `ln -s "$PWD/x"` led into the folder of the attempt that was gone.
- **Cause:** A checkpoint was laid over the fresh inputs, so it could only add. It left other checkpoints out, so that no later
  one could come back, and made its folders writable for good.
- **Fix:** What `keep` matches is made equal to the snapshot. That has other checkpoints too, and is dropped if a later one came
  while it was taken. Removing alone would have added two faults. One walk can miss a file that moves meanwhile, so there are two.
  A folder with no match left in it looks removed, so the snapshot has each folder of the inputs that is still there.
  Links into the working folder become relative, as they do for `keep`.
- **Test:** `kept_files_have_the_earlier_checkpoints_and_modes_and_lack_the_inputs_that_were_removed` and
  `no_later_checkpoint_comes_back_among_the_kept_files` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** Kept files are linked twice for each checkpoint. Speed not measured.
