# unread-events-hold-large-finally

Status: open
Part: 2
Summary: The reader of `--events` has stalled, and the run is cancelled. `finally` stands still after 2,000 commands, and ends at its timeout with its clean-up undone.

- **Found by** a model.
- **How it showed.** The reader of `--events` has stalled, and the run is cancelled. `finally` stands still after 2,000
  commands, and ends at its timeout with its clean-up undone.
- **Likely cause.** crates/core/src/coordinator/ledger.rs:170.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** once a run is ending, give a stalled pipe up after a few seconds, as is done at the very end. The state
  folder has the events.
- **Test.** `checks/open-bugs/tests/unread-events-hold-large-finally`, which is expected to fail.
