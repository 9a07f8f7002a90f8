# key-change-needs-untold-restart

Status: fixed

- **Found by:** a model.
- **How it showed:** The manual's steps for changing the key for secrets name no restart, but the file is read only at the
  start. So after those steps the service still encrypts with the key that is gone, and its next start loses those secrets.
- **Cause:** The key file was read only at the start.
- **Fix:** It is read for each use, and its last sound content counts while it can't be. A replica puts the proof of the key
  under each new first key within a second.
- **Test:** `checks/cases/key-change-needs-untold-restart`.
- **Cost:** A read of a small file for each use of a key.
