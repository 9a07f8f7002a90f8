# torn-file-saved-by-sink

Status: fixed

- **Found by:** a model, by reading.
- **How it showed:** No program is known to show it since [s3-try-publishes-torn-file](s3-try-publishes-torn-file.md). Given a
  stream that ends inside a file, `write_files` completed half an object, and on a disk left the file out, with no error.
- **Cause:** Neither sink checked that the last file had ended.
- **Fix:** Both fail there, and the one for objects also at a start or an end that is out of place.
- **Test:** `a_file_that_has_no_end_is_never_completed` (crates/storage/tests/remote/completing.rs) and
  `a_tree_that_ends_in_the_middle_of_a_file_is_refused` (crates/storage/tests/local/trees.rs).
- **Cost:** None.
