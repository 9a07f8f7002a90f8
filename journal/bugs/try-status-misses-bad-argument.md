# try-status-misses-bad-argument

Status: fixed

- **Found by** a model, testing the fix of [try-status-read-still-refused](try-status-read-still-refused.md), which it
  came with.
- **How it showed.** A `try` whose `status` was read saved an empty file when `gzip(level: n)` after its command got a
  bad argument.
- **Cause.** A built-in that fails only on its arguments was taken for one that can't cut a stream short.
- **Fix.** It is only if those are constants and the compiler can start it with them.
- **Test.** `meanings::checks::a_status_tells_of_a_stream_only_through_steps_that_cannot_fail`, in
  `crates/cli/tests/runs`.
- **Cost.** With a computed argument the program must read `ok`.
