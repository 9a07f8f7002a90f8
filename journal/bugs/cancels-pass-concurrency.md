# cancels-pass-concurrency

Status: fixed
Class: B
Group: 17

- **Found by** a model.
- **How it showed.** Cancelling runs that wait for approvals starts a root for each at once, to run its `finally`, whatever
  --concurrency says.
- **Likely cause.** `cancel` (crates/service/src/queue/rows.rs) makes such a run `running` without a place. That is meant for
  a run whose earlier root may still act, which a waiting one has not.
- **Elsewhere.** `--team-concurrency`.
- **Fix.** Such a run is queued, ahead of all others. So that long runs cannot hold it up, a quarter of a full limit may be running for that reason besides. The same goes for `--team-concurrency`. See [the design](../one-door.md).
- **Test.** `checks/cases/cancels-pass-concurrency`.
