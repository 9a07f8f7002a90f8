# upgrade-changes-queued-runs

Status: fixed

- **Found by:** a model, testing by following up leads. A model worked on the fix.
- **How it showed:** Runs in the queue at an upgrade got the new release's meanings.
- **Cause:** A submission had no edition.
- **Fix:** Each row has the edition that accepted it, and its root compiles with that. The migration gives the first
  release's to rows with no team.
- **Test:** `a_run_that_waits_in_the_first_releases_queue_keeps_its_meaning`, `the_second_releases_queue_opens_whole`
  (crates/cli/tests/service/released.rs).
- **Cost:** The database has version 3, which earlier releases refuse.
- **Since 0.3.0** such a run [is refused](../upgrades.md) with nothing changed, and the old meaning is gone with its test.
  `crates/cli/tests/service/released.rs` tests the refusal.
