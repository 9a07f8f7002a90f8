# reuse-misses-cut-off-restart

Status: fixed

- **How it showed.** An install starts again on an engine that is cut off but not yet lost, and the run is cancelled. `--reuse` takes
  the first result, and succeeds with the install half done.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `checks/cases/reuse-misses-cut-off-restart`.
