# cancels-pass-concurrency

Status: open
Class: B
Group: 17
Summary: Cancelling runs that wait for approvals starts a root for each at once, to run its `finally`, whatever --concurrency says.

- **Found by** a model.
- **How it showed.** Cancelling runs that wait for approvals starts a root for each at once, to run its `finally`, whatever
  --concurrency says.
- **Likely cause.** `cancel` (crates/service/src/queue/rows.rs) makes such a run `running` without a place. That is meant for
  a run whose earlier root may still act, which a waiting one has not.
- **Elsewhere.** `--team-concurrency`.
- **Tried.** Nothing yet.
- **A fix to try.** queue a cancelled waiting run, ahead of the others.
- **Test.** `checks/open-bugs/tests/cancels-pass-concurrency`, which is expected to fail.
