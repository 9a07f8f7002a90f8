# unlabelled-download-has-upload

Status: fixed

- **Found by:** a model, reading the code.
- **How it showed:** If the service's disk has no extended attributes, the download of a stopped run holds every file in the
  folder of its `write_files(retain:)`, uploaded ones too. They replace the client's newer ones.
- **Cause:** If no file had a label, all counted as the sink's.
- **Fix:** A file without a label counts only if the sink's list has its path and content, or the journal has it as a version.
- **Test:** `checks/cases/unlabelled-download-has-upload`.
- **Cost:** Such a download reads those files twice.
