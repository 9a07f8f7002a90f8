# restore-reverses-group

Status: fixed

- **Found by:** a model.
- **How it showed:** A restored database forgets two deployments of one group, of which the older had begun. Their jobs bring
  them back by their keys, the newer one first. The older then carries on after the newer, and deploys the old version over
  the new.
- **Cause:** A run that its key brought back counted as its group's newest.
- **Fix:** Its time of acceptance is noted in the bucket before it is confirmed. It comes back with that, and is cancelled if
  a later run is ahead of it.
- **Test:** `a_forgotten_run_neither_follows_nor_supersedes_a_later_one`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** One more write to the bucket for each run in a group.

Since [the rule for restores](../rule-restores.md), a forgotten run doesn't come back, and its key is refused.
