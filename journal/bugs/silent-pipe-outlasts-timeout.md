# silent-pipe-outlasts-timeout

Status: fixed

- **Found by:** a model, testing `--timeout` and SIGTERM against everything that can be silent. A model fixed it.
- **How it showed:** With `--events` on a named pipe that nobody read, or a secret from a pipe that nobody wrote, the root
  outlasted `--timeout` and SIGTERM.
- **Cause:** It opened them once it had taken over the signals, and before its core and clock had started.
- **Fix:** That is done on a thread, which is given up after a cancel or the timeout.
- **Test:** `a_silent_pipe_outlasts_neither_the_timeout_nor_a_signal` (crates/cli/tests/runs/saving/silent_pipes.rs).
- **Cost:** Such an end takes up to 6 s more. A refused run waits only 3 s for a reader of its `--events` pipe. Speed not measured.
