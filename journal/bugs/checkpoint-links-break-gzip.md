# checkpoint-links-break-gzip

Status: fixed

- **Found by:** a model.
- **How it showed:** After its first checkpoint, every kept file of a command has a second name, for as long as it runs. `gzip`
  then refuses the file, and the run fails with no fault.
- **Cause:** A snapshot was made of hard links, and stayed until the next.
- **Fix:** Files are copied or held open, and a snapshot goes once it is saved.
- **Test:** `a_kept_file_comes_back_as_it_was_and_gets_no_second_name` (crates/checkpoints/tests/round_trip.rs).
- **Cost:** Snapshots may use a quarter of the engine's open files. Beyond that, a large file that goes before it is sent costs
  that checkpoint.
