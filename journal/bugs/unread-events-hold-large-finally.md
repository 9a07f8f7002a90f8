# unread-events-hold-large-finally

Status: fixed

- **Found by** a model.
- **How it showed.** The reader of `--events` has stalled, and the run is cancelled. `finally` stands still after 2,000
  commands, and ends at its timeout with its clean-up undone.
- **Cause.** One thread wrote the state's events and the pipe's, and `finally` could pass their backlog only 2,000 times.
- **Fix.** A pipe has its own thread. Once `main` has ended, what it hasn't taken waits in a temporary file, so no event is
  lost and no timer decides. The 2,000 free starts are gone.
- **Test.** `unread_events_do_not_hold_back_a_large_clean_up_and_none_is_lost` (crates/cli/tests/runs/contract/events.rs).
