# edited-source-unnoticed

Status: fixed

- **Found by:** a model.
- **How it showed:** A run has replaced an old output that was a hard link to its source. An edit of the source that keeps its
  size and time then goes unnoticed, so two reads in one run differ, with exit 0.
- **Cause:** The change time of such a file was never looked at again.
- **Fix:** Only change times up to the run's own last link or rename are excused. For uploads, see `edited-upload-unnoticed`.
- **Test:** `checks/cases/edited-source-unnoticed`.
- **Cost:** A few more entries in the ledger for each replaced hard link.
