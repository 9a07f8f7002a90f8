# try-downloads-pass-memory

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** A wide `each` of downloads inside `try` took 100 MB with `--memory 64MiB`.
- **Cause:** Up to 64 answers wait for their reads, and over HTTP/2 each filled a window of 1 MiB that no step counts.
- **Fix:** Their window is 64 KiB. Asking for HTTP/1.1 instead was tried, and fails with a server that has only HTTP/2.
  Beyond 64 the oldest answers are still dropped, and their URLs asked for twice.
- **Test:** None in the project, which has no HTTP/2 server for tests. The finder's case passes.
- **Cost:** A download in a `try` over HTTP/2 gets 64 KiB for each round trip. Speed not measured.
