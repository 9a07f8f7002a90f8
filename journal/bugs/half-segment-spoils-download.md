# half-segment-spoils-download

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** If a run stops inside the first file of a `write_files(retain:)`, its download holds every uploaded file
  in that folder. If the upload lacks that folder, the whole download is refused.
- **Likely cause.** In crates/storage/src/status.rs, `is_partly_shown` is true once the first file has begun. `rolled_files`
  then finds no label, guesses that the disk has none, and gives all files. By the code (not tried), a disk without extended
  attributes gives the upload for any unfinished rolling sink.
- **Tried.** Nothing yet.
- **A fix to try.** Count a rolling sink as shown only once a file has ended. Tell its files by its own state, or leave out
  the upload's; never take all.
- **Test.** `checks/open-bugs/tests/half-segment-spoils-download`, which is expected to fail.
