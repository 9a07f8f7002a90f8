# retain-leaves-old-files-by-timing

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** `retain` passes over files that it would remove in the same commit, so the older files at their paths stay.
  Timing decides what the folder holds at the end.
- **Cause:** A file that its own commit would remove was never shown.
- **Fix:** It is passed over only if nothing is at its path.
- **Test:** `a_file_that_one_commit_shows_and_removes_still_replaces_an_old_one` (crates/storage/tests/harness/rolling.rs).
- **Cost:** Not measured.
