# emit-daemon-drops-series

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A failed command lost all the `emit` files that it had closed late, if it left any process behind or
  exited with 255.
- **Cause.** Any leftover, and any status over 128, was taken for a kill that may have closed them.
- **Fix.** 255 is no longer one. The guard says which files the leftovers were writing, and only those are in doubt.
- **Test.** `attempts::emitted::a_daemon_or_a_status_of_255_casts_no_doubt_on_files_that_were_closed_late`, in
  `crates/cli/tests/runs`.
- **Cost.** None measured.
