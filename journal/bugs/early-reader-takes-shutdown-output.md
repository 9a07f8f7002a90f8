# early-reader-takes-shutdown-output

Status: fixed

- **Found by** a model.
- **How it showed.** A machine shuts down, and sends SIGTERM to all its processes. A `check: false` command prints its count so
  far, as `ping` and test runners do. The attempt counts as lost, but a reader of the first line has taken that count, and the run
  saves it.
- **Cause.** The check between reading output and passing it on didn't ask whether the guard had been signalled.
- **Fix.** It does, for `repeatable` and unchecked commands that aren't `live`. The output is dropped, and the attempt is stopped
  after the grace.
- **Test.** `nothing_that_is_printed_after_a_shutdowns_signal_can_be_used_early`, in `crates/commands`.
- **Cost.** A round trip to the guard for each piece of such output. Not measured.
