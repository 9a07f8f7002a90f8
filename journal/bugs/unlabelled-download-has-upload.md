# unlabelled-download-has-upload

Status: open
Part: 1

- **Found by** a model, reading the code.
- **How it showed.** If the service's disk has no extended attributes, the download of a stopped run holds every file in the
  folder of its `write_files(retain:)`, uploaded ones too. They replace the client's newer ones. Not yet shown on a real run.
- **Likely cause.** `OutputStatus::rolled_files` (crates/storage/src/status.rs) takes all files if none has a label.
- **A fix to try.** Name the files from the sink's staged list, from `Roll::kept_from` on. Versions are in the journal already.
- **Test.** None.
