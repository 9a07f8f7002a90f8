# both-copies-skip-finally

Status: fixed

- **Found by:** a model.
- **How it showed:** A state and its copy are resumed at the same moment. Each root gives way to the other, so both end, and
  neither runs `finally`.
- **Cause:** Each output has its own lock, so each root won some, and gave way for the others.
- **Fix:** A root gives way only if it gets a lock on the run's staging area. The other waits for it to end.
- **Test:** `of_two_roots_that_each_hold_an_output_only_one_gives_way` (crates/storage/tests/local/copies.rs).
- **Cost:** None.
