# earlier-expiry-prints-nothing

Status: fixed

- **Found by:** a model, reading a fix.
- **How it showed:** A database restore revives a run that 0.3.0 had expired, and its `stdout` is then empty, with status 200.
- **Cause:** 0.3.0 didn't note an expiry in the run's state.
- **Fix:** A run that has succeeded, and has neither events nor `stdout` in the bucket, counts as expired too, and gives 409.
- **Test:** `a_run_that_has_expired_since_its_backup_gives_no_empty_output`, with the note removed
  (crates/cli/tests/service/hindsight.rs).
- **Cost:** One more listing for each request for such a run's `stdout` or outputs.
