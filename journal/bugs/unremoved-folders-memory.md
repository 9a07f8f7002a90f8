# unremoved-folders-memory

Status: fixed

**Found by** a model, testing under stress.

**How it showed.** Finished attempts queue without limit for the removal of their folders, so a worker's items pass --memory
when removing is the slower.

**Cause.** An attempt counted as finished before it queued for its folder's removal, and nothing limited the queue.

**Fix.** It counts as finished only once it has one of 64 places in that queue.

**Test.** `attempts::workers::items_wait_while_many_folders_are_still_to_be_removed`, in `crates/cli/tests/runs`.

**Cost.** Slow removals hold later items back. Speed not measured.
