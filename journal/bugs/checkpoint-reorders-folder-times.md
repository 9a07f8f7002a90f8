# checkpoint-reorders-folder-times

Status: fixed

- **Found by:** a model.
- **How it showed:** Kept folder checkpoints come back with the newest dated oldest. A command that resumes from `ls -t | head
  -1` repeats steps whose output it has been credited with, with exit 0.
- **Cause:** A snapshot's folders were made anew, and got only their modes.
- **Fix:** They get their times too, and so do the folders that a restore joins.
- **Test:** `modes_contents_and_the_times_of_folders_replace_those_of_inputs` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** None.
