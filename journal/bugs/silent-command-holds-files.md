# silent-command-holds-files

Status: fixed

- **Found by:** a model, while it fixed other bugs. A model worked on the fix.
- **How it showed:** `concat(read_files(...), command | file(...)) | write_files(...)` showed nothing while a `repeatable`
  command was silent.
- **Cause:** A step checkpoints only when data comes and the last checkpoint is 100 ms old. The files had come sooner.
- **Fix:** A sink of files also checkpoints once its input has paused, as the steps behind `stdin()` do.
- **Test:** `files_appear_while_the_command_behind_them_is_silent` (crates/cli/tests/runs/contract/outputs.rs).
- **Cost:** One more commit for each pause. Speed not measured.
