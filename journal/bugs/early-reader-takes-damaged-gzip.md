# early-reader-takes-damaged-gzip

Status: fixed

- **Found by:** a model.
- **How it showed:** One bit of a .tar.gz is wrong, inside its first file. A program that takes only that file saves it damaged,
  with exit 0, since nobody reads as far as the checksum.
- **Cause:** The checksum comes last, and a built-in stops with its readers.
- **Fix:** Where `take`, `first` or `zip` could stop `gunzip` or `unzstd`, and the input is known to end, the compiler adds a
  reader of all of it (crates/lang/src/emit/checksums.rs). `peek: true` leaves that out. An input that may never end has no
  checksum to wait for.
- **Test:** `a_reader_that_stops_early_does_not_miss_a_wrong_checksum` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** All of the input is read, and twice inside an `each` that may be stopped. As with a reader of everything, an output
  may appear before the run fails.
