# try-status-refused-after-filter

Status: fixed

- **Found by** a model, testing the fix of [try-status-read-still-refused](try-status-read-still-refused.md).
- **How it showed.** A `try` whose `status` was read was refused if its stream passed a `filter` or `map`.
- **Cause.** Every lambda was held to be able to fail.
- **Fix.** The lambda is asked.
- **Test.** `meanings::checks::a_status_tells_of_a_stream_only_through_steps_that_cannot_fail`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
