# live-backup-download-lacks-files

Status: fixed

- **Found by:** a model.
- **How it showed:** A data folder is backed up while a run ends, and the run's own folder is copied before its state and the
  queue. After the restore, `submit --download` exits with 0 without the later outputs, and says that they are outside the
  run's folder.
- **Cause:** With a local state, the journal's paths were never compared with the folder.
- **Fix:** Every finished file must be there. Those of `write` and `append` must have their labels, times or bytes. Those of a
  tree must have their labels or times, if the copy has kept labels. For a copy that hasn't, see
  `plain-backup-download-has-uploaded-file`.
- **Test:** `checks/cases/live-backup-download-lacks-files`.
- **Cost:** A download from a plain copy reads such files twice.
