# event-loop-escapes-timeout

Status: open
Class: B
Group: 20
Summary: The `timeout` of a stuck command stands still while its input is empty, if the command sleeps in an event loop, wakes now and then, is sandboxed or isn't on Linux. If the input's producer waits for it, the run hangs.

- **Found by** a model, as what remains of [timeout-never-fires](timeout-never-fires.md).
- **How it showed.** The `timeout` of a stuck command stands still while its input is empty, if the command sleeps in an event
  loop, wakes now and then, is sandboxed or isn't on Linux. If the input's producer waits for it, the run hangs.
- **Cause.** Nothing tells whether such a command is waiting for its input. A sandbox's orphans aren't looked for.
- **Tried.** Counting every sleep would fail a healthy command that polls behind a slow producer.
- **Test.** `checks/open-bugs/tests/event-loop-escapes-timeout`, which is expected to fail.
