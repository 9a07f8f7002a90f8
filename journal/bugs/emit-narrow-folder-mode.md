# emit-narrow-folder-mode

Status: fixed

- **Found by** a model, as what remained after the fix of [emit-refuses-tar](emit-refuses-tar.md).
- **How it showed.** `emit` gave a folder the mode 700 that it had while `tar x` filled it.
- **Cause.** A file carries its folders' modes, and went out before they were set. A folder was then allowed to open up.
- **Fix.** A complete file that is older than its new folder is a copy, and waits for a later file that isn't, or for its
  step's end. Any other change to a given folder's mode fails the step, as it does for a file. Holding all files of a folder
  of mode 700 was rejected, since a live stream under `umask 077` would never come. So was a closing item for the folder,
  since timing would decide whether there is one.
- **Test.** `attempts::emitted::a_folder_that_is_being_unpacked_comes_with_its_last_mode` and
  `a_new_mode_or_folder_for_a_file_fails_the_command`, in `crates/cli/tests/runs`.
- **Cost.** Unpacked files in folders no longer come early. A late `chmod` that opens a folder fails the step. Speed not
  measured.
