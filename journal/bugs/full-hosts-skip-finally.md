# full-hosts-skip-finally

Status: open
Class: C
Group: 17
Summary: With `--roots-on-hosts`, a waiting run that is cancelled while the hosts have no place for a root within its `--deadline` ends without its `finally`, and says so. Keep `--concurrency` well below the hosts' `--roots`.

- **Found by** a model, testing [the deadline for a root's wait](../one-door.md), which brought it. Before, the run waited for a place.
- **Promise.** FAIL-7: `finally` runs after a cancel.
- **Cause.** `wind_up` in `crates/custody/src/supervision/ending.rs` gives up at `RootEnd::Unplaced`, also if the hosts are only full. Nothing runs it later: a second cancel does nothing. A cancelled run has a spare place beyond `--concurrency`, so the limit doesn't keep it in the queue.
- **A fix to try.** Let hosts keep a spare root for such runs, or end the wait only if no host could ever take it.
- **Test.** `checks/open-bugs/tests/full-hosts-skip-finally`.
