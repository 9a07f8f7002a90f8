# try-ignores-retry-after

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** Inside a `try`, a download ignored `Retry-After`, and failed without naming the status.
- **Cause:** The `try`'s own request had retries of its own.
- **Fix:** It shares those of the download.
- **Test:** `a_try_waits_for_as_long_as_the_server_asks` (crates/cli/tests/runs/transfers/retries.rs).
- **Cost:** None. Speed not measured.
