# try-ok-before-stream-fails

Status: fixed

- **Found by:** a model, as what remained after the fix of [try-ok-before-read-fails](try-ok-before-read-fails.md). A model
  worked on the fix.
- **How it showed:** `try { read(url) }` handed on its stream, and the server cut the answer short. `ok` was true, a `once`
  command ran, and then the read ended the run.
- **Cause:** `ok` waited for blocks that are made of a source, but not for a stream that leaves the `try`.
- **Fix:** It waits for that stream's end too, as it does for a stream that the `try` only passes on.
- **Test:** `ok_is_not_true_before_a_read_that_ends_the_run` (crates/cli/tests/runs/meanings/sources.rs).
- **Cost:** If `ok` is used, the whole source is read first. A reader under `if ok` gets it from the spool, or has it read
  again if it doesn't fit. Speed not measured.
