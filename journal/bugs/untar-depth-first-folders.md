# untar-depth-first-folders

Status: fixed

- **Found by** a model, testing archives.
- **How it showed.** In an archive from `find -depth`, `untar` gives full folders as empty ones, after their files. If a
  `filter` dropped them, a folder of mode 700 was saved as 755.
- **Cause.** A folder's mode travels with its files, and such an archive has it only after them.
- **Fix.** The compiler tells `untar` if its files pass a step that could drop a folder, on their way to one that applies
  modes. It then notes the folders that it has given files in with no mode, and fails by name if one is later listed as
  narrower than 755. Failing for every reader was rejected: a plain `untar() | write_files()` ends with the right mode, and
  would have stopped with the wrong one.
- **Test.** `a_folder_that_is_listed_after_its_files_gets_its_mode_or_fails_the_run`, in
  `crates/cli/tests/runs/meanings/archives.rs`.
- **Cost.** Files that are to be saved [wait for the archive's end](untar-saves-before-late-mode.md). With over 4,000
  unlisted folders, such an `untar` stops saving its state. Past 262,144, any narrow folder fails it.
