# upgrade-strands-live-runs

Status: fixed

- **Found by:** a model, testing operations.
- **How it showed:** An upgraded service adopted the old release's roots and refused them engines, so they ended as
  `no_engine`, without their `finally`.
- **Cause:** Nothing replaced a root that could get no further.
- **Fix:** Such a root is asked for its status each second, and killed once it waits for an engine. A new root carries on or
  winds up. One that needs no engine is left to finish.
- **Test:** `a_root_of_an_earlier_release_is_replaced_when_it_needs_an_engine` (crates/cli/tests/service/restoring.rs).
- **Cost:** It counts as one of the run's resumes. See `upgrade-kills-pooled-run`.
