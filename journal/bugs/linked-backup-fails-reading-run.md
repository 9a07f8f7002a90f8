# linked-backup-fails-reading-run

Status: fixed

- **Found by:** a model, testing the fix of [edited-upload-unnoticed](edited-upload-unnoticed.md).
- **How it showed:** A service's data folder gets a `cp -al` or a `chmod -R` while a run reads an uploaded file. The run fails,
  and says that the file has changed.
- **Cause:** The checksum stood in for the change time only when the file was opened.
- **Fix:** If only that time moves during a read, the root compares the checksum, and reads that piece again.
- **Test:** `checks/cases/linked-backup-fails-reading-run`.
- **Cost:** The file is then read once more, whole.
