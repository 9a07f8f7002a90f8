# cancel-misses-taken-over-run

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** Cancelling a take-over in the queue neither stopped its earlier root nor ran `finally`.
- **Cause:** Every queued run was ended on the spot.
- **Fix:** Such a run leaves the queue without a place, for a root that fences and runs `finally`. That is tried again after
  an outage or a full disk.
- **Test:** `cancelling_a_take_over_in_the_queue_stops_the_earlier_root_and_runs_finally`
  (crates/cli/tests/service/standbys.rs).
- **Cost:** It can pass `--concurrency` for that long, and stays `cancelling` while its store is out of reach.
