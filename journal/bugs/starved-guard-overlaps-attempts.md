# starved-guard-overlaps-attempts

Status: open
Class: B
Group: 10
Summary: On a very busy machine, a cut-off engine's command overlapped its replacement, in 1 of 51 trials.

- **Found by** a model, on 0.5.0.
- **More** is in [last-checks-5c47ee55](../last-checks-5c47ee55.md).
- **Test.** None yet.
- **Not tried** with the rest of its group, for lack of time. [That rule](../rule-holding-still.md) doesn't touch it.
