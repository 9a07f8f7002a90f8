# event-loop-escapes-timeout

Status: fixed
Class: B
Group: 20

- **Found by** a model, as what remains of [timeout-never-fires](timeout-never-fires.md).
- **How it showed.** The `timeout` of a stuck command stands still while its input is empty, if the command sleeps in an event
  loop, wakes now and then, is sandboxed or isn't on Linux. If the input's producer waits for it, the run hangs.
- **Cause.** Nothing tells whether such a command is waiting for its input. A sandbox's orphans aren't looked for.
- **Fix.** What a thread polls, selects or has in an event queue is read from `/proc`, and a sandbox's orphans are looked for. What is left is [waking-command-escapes-timeout](waking-command-escapes-timeout.md).
- **Test.** `an_event_loop_times_out_beside_an_empty_input_unless_it_waits_for_that`, in `crates/commands`.
