# shutdown-output-acknowledged

Status: fixed

- **Found by** a model.
- **How it showed.** A machine shuts down, and sends SIGTERM to all its processes. A `repeatable` command closes its output early,
  as `ffmpeg` does.
- **Cause.** The check between reading output and passing it on didn't ask whether the guard had been signalled.
- **Fix.** It does, for `repeatable` and unchecked commands that aren't `live`. The output is dropped, and the attempt is stopped
  after the grace.
- **Test.** `nothing_that_is_printed_after_a_shutdowns_signal_can_be_used_early`, in `crates/commands`.
- **Cost.** A round trip to the guard for each piece of such output. Not measured.
