# emit-blind-spots

Status: fixed

- **Found by** a model, testing the documents' caveats.
- **How it showed.** A file that a command made and removed in a new folder while its engine was paused was never given,
  with exit 0.
- **Cause.** `inotify` watches one folder at a time, and only one that exists.
- **Fix.** The guard, which goes on while its engine is held up, watches new folders too and notes their files. When the
  engine comes to such a folder it asks for those, and fails the step if one is gone, as it does in any other folder. Writes
  through a memory map show when their writer closes the file. What remains is
  [emit-misses-brief-file](emit-misses-brief-file.md).
- **Test.** `attempts::emitted::a_file_that_came_and_went_in_a_new_folder_while_the_engine_was_paused_is_not_missed`, in
  `crates/cli/tests/runs`.
- **Cost.** A second watch for each folder that a glob reaches, one inotify instance for the guard meanwhile, and a question
  to the guard for each batch of new folders. Speed not measured.
