# unnoted-cancel-undone-by-restore

Status: fixed

- **Found by:** a model, reading a fix.
- **How it showed:** A queued run is cancelled while its service, which has no replicas, can't reach the bucket. Restoring an
  earlier backup starts it.
- **Cause:** The cancel was confirmed although only the database knew of it.
- **Fix:** The run is still stopped, but the request gets 503 until the bucket has the note. A repeat writes that, also for a
  run that has ended.
- **Test:** `a_cancel_is_taken_without_the_store_but_confirmed_only_with_it` (crates/cli/tests/service/hindsight.rs).
- **Cost:** During an outage of the bucket, `submit --cancel` waits, for up to 10 minutes.
