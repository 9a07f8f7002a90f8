# silent-url-outlasts-timeout

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** If the server of a URL that the run had read was silent, `resume` waited for minutes, past `--timeout`
  and SIGTERM.
- **Cause:** The check of the URL had only the HTTP library's limits.
- **Fix:** It gives up after 30 s, or 3 s once the process is ending, with the warning that it already had.
- **Test:** `a_silent_server_does_not_hold_up_a_resume_that_is_stopped` (crates/cli/tests/runs/transfers/retries.rs).
- **Cost:** None. Speed not measured.
