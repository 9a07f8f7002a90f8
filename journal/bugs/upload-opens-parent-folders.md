# upload-opens-parent-folders

Status: fixed

- **Found by:** a model.
- **How it showed:** `--upload data/ana/notes` doesn't send the mode of `data/ana`. A run that copies the tree makes that
  private folder open to all.
- **Cause:** The archive had no entries for the folders above a given path.
- **Fix:** It has them, with their modes and times.
- **Test:** `checks/cases/upload-opens-parent-folders`.
- **Cost:** None known.
