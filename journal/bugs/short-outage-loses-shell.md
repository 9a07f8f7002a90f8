# short-outage-loses-shell

Status: open
Class: C
Group: 2
Summary: If a run's state is in a bucket that declines requests just as a command fails the run, `offshoot shell` can't open that command's folder. Its logs are kept, and `resume` works.

- **Found by** a model, in 6 of 6 outages of 2 to 15 s. 0.5.0 kept the folder in all six. It came with the fix of [outage-hides-failure](outage-hides-failure.md).
- **Promise.** `docs/reports.md`, on a shell where it failed.
- **Cause.** The root's own key is saved under the store's by a thread (`run/src/failure_key.rs`). A root that has failed tries no request again (`stop_waiting` in `engine/src/root/live.rs`), so that thread gives up at once.
- **A fix to try.** Fetch the store's key as the root starts, when the store is known to answer. That costs each root a request. Waiting at the end instead would let a silent store hold a failed run up.
