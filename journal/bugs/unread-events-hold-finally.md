# unread-events-hold-finally

Status: fixed

- **Found by** a model, which cancelled a run whose reader of `--events` had stalled.
- **How it showed.** An `each` in `finally` started nothing, and the run ended at `--finally-timeout` with no clean-up.
- **Cause.** The backlog that `main` had left held `finally` too.
- **Fix.** `finally` may start 2,000 commands and hand-offs before it is held. Never holding it would leave memory with no bound.
- **Test.** `a_run_that_is_cancelled_while_its_events_are_unread_cleans_up`, in
  `crates/cli/tests/runs/contract/events.rs`.
- **Besides,** the events in the state folder lacked their last 4 MiB, with `run_finished`, since the one thread that writes both
  files was waiting for the pipe. A root that gives up on the pipe now writes the rest there first.
