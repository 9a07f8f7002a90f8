# sim-starts-twice

Status: open

Found by a model, with the simulator.

**How it showed.** In `--seed 201018570`, with no fault, a `repeatable` command on a named pool starts once more than its
retries explain. Linked items on the same pool read it. The output is right.

**Tried.** It still fails after the changes to named pools and the broker. There was no time to trace it.
