# waking-command-escapes-timeout

Status: open
Class: B
Group: 20
Summary: The `timeout` of a stuck command stands still while its input is empty, if the command wakes now and then or isn't on Linux. If the input's producer waits for it, the run hangs.

- **Found by** a model, as what remains of [event-loop-escapes-timeout](event-loop-escapes-timeout.md).
- **Cause.** Between two sleeps it may have looked at its input, and a look at an empty pipe leaves no trace.
- **Tried.** Counting every sleep would fail `until read -t 0; do sleep 0.2; done` behind a slow producer, which the manual allows.
- **Test.** `checks/open-bugs/tests/waking-command-escapes-timeout`, which is expected to fail.
