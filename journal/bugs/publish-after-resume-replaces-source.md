# publish-after-resume-replaces-source

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** After `resume`, `publish` and `retain` replace an object that the run has read, and the run succeeds with
  no copy left.
- **Cause:** Only uploads asked the journal what earlier roots had read.
- **Fix:** Rolling sinks ask too. A root that only runs `finally` now also claims the globs on objects.
- **Test:** `what_an_earlier_root_has_read_is_not_replaced` (crates/storage/tests/harness/rolling.rs).
- **Cost:** Not measured.
