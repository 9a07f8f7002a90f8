# killed-agent-leaves-engines-folder

Status: open
Class: C
Group: 19
Summary: If an agent is killed after its successor has started, and then one of its engines dies, that engine's folder stays on the host until an agent next starts there.

- **Found by** a model, in 1 of 38 rounds of random agent swaps. 0.5.0 has it too.
- **Cause.** An agent sweeps its scratch folder only as it starts.
- **A fix to try.** When an engine drops out of the survey, remove its folder if nobody supervises it.
- **Test.** `checks/open-bugs/tests/killed-agent-leaves-engines-folder`, which is expected to fail.
