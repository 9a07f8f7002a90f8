# emit-gives-file-still-open

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** Parallel jobs that opened their `emit` file twice, or renamed it into the glob while it was open,
  had it taken for complete while they wrote. The step failed, and under `try` half-written files were saved.
- **Cause.** The kernel merges two opens in a row, and reports none from before a rename. Reports of writes used to mend
  the count, but they had been given up since they filled the queue.
- **Fix.** No file becomes complete while a read lease is refused for it. A close that was already queued when it became
  so doesn't count as a change. What remains is [emit-merged-opens-fail](emit-merged-opens-fail.md).
- **Test.** `attempts::emitted::a_file_whose_opens_were_not_all_reported_is_not_complete_while_it_is_written`, in
  `crates/cli/tests/runs`.
- **Cost.** An open and a lease for each file. Speed not measured.
