# try-misses-url-with-blank

Status: fixed

- **Found by** a model, testing the fix of [blank-before-url-makes-path](blank-before-url-makes-path.md), which widened it.
- **How it showed.** One malformed URL in a list ended the run, though its `read` was in a `try`.
- **Cause.** The look that a `try` takes at a source reported a malformed glob as a failure, but not a malformed place.
- **Fix.** It reports both.
- **Test.** `a_try_catches_a_place_that_is_malformed`, in `crates/cli/tests/runs/meanings/globs.rs`.
- **Cost.** None known. Speed not measured.
