# worker-slow-exit-fails-next

Status: fixed

- **Found by** a model.
- **How it showed.** A worker exits between items, as it may, and takes a moment to do so. The next item, which it never reads,
  times out.
- **Cause.** Only a worker that had already exited was replaced.
- **Fix.** An item that is still in an old worker's pipe at its timeout goes to a new worker.
- **Test.** `an_item_that_an_old_worker_never_reads_goes_to_a_new_one`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
