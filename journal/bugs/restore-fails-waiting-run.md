# restore-fails-waiting-run

Status: fixed

- **Found by:** a model.
- **How it showed:** The database is backed up while a run builds. The run gets one approval, and waits for a second. After a
  restore it ends as `failed`, "another service took it over", though none has, and its `finally` never runs.
- **Cause:** A later term ends the earlier one as a stranger would, and the restored row still had the earlier one.
- **Fix:** A replica that finds a later term of the same run brings the row up to that, and takes the run over from there.
- **Test:** `checks/cases/restore-fails-waiting-run`.
- **Cost:** None.
