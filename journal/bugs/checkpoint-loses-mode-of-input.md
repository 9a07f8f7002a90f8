# checkpoint-loses-mode-of-input

Status: fixed

- **Found by:** a model.
- **How it showed:** A command makes a read-only input executable, and then makes a checkpoint. After its engine's loss the kept
  file has its old mode, and is saved so, with exit 0.
- **Cause:** A read-only input with the size and time of the saved file was taken to be that file.
- **Fix:** Its mode and bytes must agree too.
- **Test:** `modes_contents_and_the_times_of_folders_replace_those_of_inputs` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** Such files are read once more when a checkpoint is restored.
