# exclusion-drops-second-file

Status: fixed

- **Found by:** a model.
- **How it showed:** An exclusion names one file by its whole path. Another file, one folder deeper, is left out as well, with
  no message.
- **Cause:** An exclusion was read both with the fixed folders and without, and both readings applied.
- **Fix:** If each reading leaves out a file that nothing else does, the source fails, names both, and says how to write each
  (crates/filetree/src/glob/readings.rs).
- **Test:** `an_exclusion_that_could_mean_two_files_fails` (crates/cli/tests/runs/meanings/globs.rs).
- **Cost:** One more look at the disk for each such exclusion.
