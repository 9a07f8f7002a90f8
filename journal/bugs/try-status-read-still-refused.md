# try-status-read-still-refused

Status: fixed

- **Found by** a model, testing the fixes of 0.2.0.
- **How it showed.** A `try` whose `status` was read was refused if its command was a `steps`, if its stream went
  through `file`, or if the statuses of an `each` were read outside it.
- **Cause.** The search for the command behind an output stopped at a value or a built-in, and only blocks counted as
  read.
- **Fix.** It passes a value that is made of one block, and built-ins that can't cut a stream short. A stream's items
  are read by a lambda, an `each`, a command or a sink.
- **Test.** `meanings::checks::a_status_that_is_read_tells_of_a_try_with_steps_or_in_an_each`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
