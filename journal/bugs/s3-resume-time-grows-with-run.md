# s3-resume-time-grows-with-run

Status: fixed

- **Found by:** a model, resuming a busy run from a store that was 25 ms away.
- **How it showed:** A run that had worked for 45 s took about as long again to resume.
- **Cause:** Each sync left an object until the journal was compacted. `resume` read them all twice, four at a time, and the first
  time with two requests for each.
- **Fix:** Once a file ends in 32 objects that hold at most 512 KiB, the next sync repeats their bytes and removes them. An object
  already replaced its file from its offset on, so the format is the same. Objects are fetched 32 at a time, and small ones with
  one request. A reader that finds one gone carries on with the newer ones, since it could never catch up with a busy root by starting again.
- **Still so:** `resume` looks at each object that the run has read or written, so that part grows with their number.
- **Test:** `a_record_has_few_objects_at_any_age_and_can_be_read_meanwhile` (crates/storage/tests/remote/state.rs).
