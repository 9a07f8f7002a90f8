# half-segment-spoils-download

Status: fixed

- **Found by** a model, testing a fix.
- **How it showed.** If a run stopped inside the first file of a `write_files(retain:)`, its download held every uploaded file
  in that folder, or was refused.
- **Cause.** The sink counted as shown once a file had begun.
- **Fix.** It counts once a file has ended. Disks without extended attributes are
  [unlabelled-download-has-upload](unlabelled-download-has-upload.md).
- **Test.** `checks/cases/half-segment-spoils-download`.
- **Cost.** None.
