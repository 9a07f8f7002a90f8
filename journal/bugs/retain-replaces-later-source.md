# retain-replaces-later-source

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A run reads a glob after its `retain` sink has replaced the files there and removed them. The clash goes
  unnoticed: the files from before the run are gone unread, and it exits with 0.
- **Cause:** A retained path was claimed by nobody.
- **Fix:** The journal lists those that replaced an old file, and a run that has read or sought one fails before it removes the
  copies.
- **Test:** `a_later_glob_clashes_with_an_old_file_that_has_gone` (crates/storage/tests/harness/rolling.rs).
- **Cost:** Not measured.
