# signalled-resume-exits-2

Status: fixed

- **Found by:** a model.
- **How it showed:** SIGTERM to a `resume` whose store is paused gives 2, not 130. Seen 3 of 4 times.
- **Cause:** The signal ends the wait for the store, and the request's failure was reported as a refusal. `run` did the same.
- **Fix:** A root that is cancelled before its core runs, and has given up a request, exits as `cancelled`. A service's root
  still reports the outage, so that its service starts it again.
- **Test:** `a_signal_cancels_a_root_that_waits_to_open_its_state` (crates/cli/tests/runs/transfers/retries.rs).
- **Cost:** None.
