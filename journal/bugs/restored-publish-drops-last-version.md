# restored-publish-drops-last-version

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A run that publishes a live feed is restored from a backup. Its feed then ends with fewer versions than the
  original had shown.
- **Cause:** A version below the one that was shown passed for a replay, also when it was the last.
- **Fix:** A stream that ends below what is shown ends the run as `diverged`.
- **Test:** `an_old_state_may_not_end_below_the_version_that_is_shown` (crates/storage/tests/harness/rolling.rs).
- **Cost:** Not measured.
