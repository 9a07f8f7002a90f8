# woken-root-deploys-over-successor

Status: fixed
Class: A
Group: 7

- **Found by** a model, in one of four tries. A paused root that its group's next run had fenced started its deployment again as it woke.
- **Cause and fix.** Those of [replaced-roots-command-overlaps](replaced-roots-command-overlaps.md). A root that wakes is unsure before it takes any input.
- **Tests.** `checks/cases/woken-root-deploys-over-successor`, which is a race, and the simulator's `holding_still`, which isn't.
