# failure-beats-retry

Status: open
Class: B
Group: 1
Summary: A flaky command prints an error page, fails and would be retried. But a step has taken its first line early, and fails the run on that before the retry.

- **Found by** a model.
- **How it showed.** A flaky command prints an error page, fails and would be retried. But a step has taken its first line
  early, and fails the run on that before the retry.
- **Likely cause.** crates/core/src/execution/revoking.rs:13 covers streams, and not a value that was taken from one.
- **Elsewhere.** (from the journal) an item of a `stop_early` search, and a step behind `stdin()` or `live`.
- **Tried.** Nothing yet.
- **A fix to try.** hold a failure on an early value until its attempt has ended, as for a stream.
- **Test.** `checks/open-bugs/tests/failure-beats-retry`, which is expected to fail.
