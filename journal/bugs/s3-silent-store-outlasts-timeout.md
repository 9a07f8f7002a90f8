# s3-silent-store-outlasts-timeout

Status: fixed

- **Found by:** a model, testing connectors. A model worked on the fix.
- **How it showed:** A silent store held a `resume`, and a run's last check, far past `--timeout` and SIGTERM.
- **Cause:** The limit covered only a new run's start, and a run that had failed.
- **Fix:** It covers opening and closing too, and a signal or a cancel outside the core's life ends all patience. Until the
  record has been read, only a `--timeout` that is given again can count.
- **Test:** `a_silent_store_holds_up_neither_the_timeout_of_a_resume_nor_a_signal` (crates/cli/tests/service/endings.rs).
- **Cost:** None; speed not measured.
