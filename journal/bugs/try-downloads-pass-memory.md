# try-downloads-pass-memory

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A wide `each` of downloads inside `try` took 100 MB with `--memory 64MiB`.
- **Cause:** Up to 64 answers wait for their reads, and over HTTP/2 each filled a window of 1 MiB that no step counts.
- **Fix:** Their window is 64 KiB. Asking for HTTP/1.1 instead was tried, and fails with a server that has only HTTP/2.
- **Test:** `the_answers_that_a_wide_try_keeps_open_fit_in_its_memory` (crates/cli/tests/runs/transfers/http2.rs). With the
  old window it takes 98 MiB.
- **Cost:** See [try-slows-http2-download](try-slows-http2-download.md).
