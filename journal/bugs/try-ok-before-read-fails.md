# try-ok-before-read-fails

Status: fixed

- **Found by:** a model, testing connectors. A model worked on the fix.
- **How it showed:** `ok` of `try { read(url) | text() }` was true while the server answered 403, and a `once` command ran.
- **Cause:** `ok` waited only for the step that looks first, which took any trouble for "not missing".
- **Fix:** That step fails the run on a refusal or an outage. `ok` also waits for each block that is made of a source inside
  the `try`. It doesn't wait for a source's stream that the `try` hands on: all of that would have to be spooled before a
  reader under `if ok` could start.
- **Test:** `ok_is_not_true_before_a_read_that_ends_the_run` (crates/cli/tests/runs/meanings/sources.rs).
- **Cost:** `ok` comes later. For a stream that is handed on, see [try-ok-before-stream-fails](try-ok-before-stream-fails.md).
