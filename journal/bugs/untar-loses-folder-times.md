# untar-loses-folder-times

Status: fixed

- **Found by:** a model.
- **How it showed:** Nested folders lose their times if an archive lists all folders first.
- **Cause:** `untar` forgot a folder once its parent was left, so later files came without its time, and writing them changed
  that.
- **Fix:** It remembers each listed folder that no file of its own has followed.
- **Test:** `folders_that_are_all_listed_first_keep_their_times` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** With over about 2,000 such folders, `untar` has no checkpoint until the archive's end. They count towards its limit
  for folders.
