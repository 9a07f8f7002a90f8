# plain-backup-download-has-uploaded-file

Status: fixed

- **Found by:** a model, testing its fix of `live-backup-download-lacks-files`.
- **How it showed:** A running service's data folder is backed up without extended attributes, and a run's own folder is copied
  first. Where `write_files` has since replaced an uploaded file, the restored download has the uploaded one, with exit 0.
- **Cause:** The journal had no checksum for a tree's file, and a plain copy keeps neither its label nor its exact time.
- **Fix:** The journal has the checksum of each uploaded file that an output replaces with other bytes. A download fails if that
  is back.
- **Test:** `checks/cases/plain-backup-download-has-uploaded-file`.
- **Cost:** A root reads an uploaded file before it replaces it. Not measured.
