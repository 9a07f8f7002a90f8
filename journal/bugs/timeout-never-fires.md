# timeout-never-fires

Status: fixed

- **Found by** a model.
- **How it showed.** A command with a `timeout` is stuck, and never reads its input. While that input is empty its clock
  stands still. Here the producer waits for it, so the run hangs.
- **Cause.** An empty input was always taken for one that is awaited.
- **Fix.** On Linux, a command also times out if none of its threads has woken for a whole `timeout`, and each is in a system call
  that its inputs cannot end. What is left is [event-loop-escapes-timeout](event-loop-escapes-timeout.md).
- **Test.** `a_command_that_is_stuck_beside_an_empty_input_times_out`, in `crates/commands`.
- **Cost.** A few more reads of `/proc` for each sample of an idle command. Not measured.
