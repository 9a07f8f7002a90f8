# lucky-run-keeps-spare-place

Status: open
Class: B
Group: 17
Summary: Under a full `--concurrency`, a run that waits for an engine without a root can still pass its `--deadline`, while earlier such runs that got engines at theirs hold all the spare places. It ends once any place is free.

- **Found by** a model, as what the fix of [parked-deadline-waits-for-place](parked-deadline-waits-for-place.md) left. With a limit of 4, one long run is enough.
- **Promise.** B6.
- **Cause.** `crates/service/src/queue/endings.rs` counts a run that was started at its deadline against the spares until it ends or waits again.
- **A fix to try.** Once every spare is held by a run that has an engine, let the next due run end without asking for one.
- **Test.** `checks/open-bugs/tests/lucky-run-keeps-spare-place`.
