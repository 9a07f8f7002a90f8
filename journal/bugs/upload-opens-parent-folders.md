# upload-opens-parent-folders

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `--upload data/ana/notes` doesn't send the mode of `data/ana`. A run that copies the tree makes that
  private folder open to all.
- **Likely cause.** `add_given` (crates/service/src/archive.rs:43-50) adds no entries for the folders above the given path.
- **Elsewhere.** a link that `--upload` itself names arrives as a file, since line 44 follows it.
- **Tried.** Nothing yet.
- **A fix to try.** add each folder of the kept path, with its mode and time.
- **Test.** `checks/open-bugs/tests/upload-opens-parent-folders`, which is expected to fail.
