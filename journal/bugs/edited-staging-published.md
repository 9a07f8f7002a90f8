# edited-staging-published

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** While outputs wait for tests, something changes their staging files in place. Each is acknowledged with the
  changed bytes, and replaces the old file. The run succeeds.
- **Cause:** What a writer had itself written was never read back.
- **Fix:** A commit reads back what it acknowledges, and a `write` its whole file at the end.
- **Test:** `a_staging_file_that_is_edited_in_place_is_not_acknowledged` (crates/storage/tests/local/sinks.rs).
- **Cost:** Each staged byte is read once more, while other commits wait. See [the figures](../staging-in-shape.md).
