# emit-held-copies-lost

Status: fixed

- **Found by** a model, testing the fix of [emit-narrow-folder-mode](emit-narrow-folder-mode.md), which it came with.
- **How it showed.** Complete files that were moved or unpacked into a new folder were held, and dropped at a timeout. A
  `live` recorder saved nothing.
- **Cause.** They were held before the guard had vouched for them, and any file that was older than its folder counted as a
  copy.
- **Fix.** They are held after that, and come however the step ends. Only a file whose time was set back is a copy, and a
  `live` command's are never held. `tar xm` sets no times, so its late `chmod` still fails the step.
- **Test.** `attempts::emitted::copies_that_were_held_come_when_the_command_times_out` and
  `a_file_that_is_only_moved_into_a_new_folder_is_not_held_nor_is_a_live_commands_copy`, in `crates/cli/tests/runs`.
- **Cost.** One more hop to a thread for each batch of files. Speed not measured.
