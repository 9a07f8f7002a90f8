# overlaid-state-mixes-printed-attempt

Status: fixed
Class: A
Group: 7

- **Found by** a model, as what the fix of [overlaid-state-mixes-attempts](overlaid-state-mixes-attempts.md) left.
- **How it showed.** A run printed one attempt's result to a file, and an older backup was copied over its state. `resume` saved another output from a new attempt, and only then ended as `diverged`.
- **Cause.** Printing replaced the seal only for a pipe.
- **Fix.** A commit that prints to the user's file or terminal replaces it too, at the same cost as any other that shows an output.
- **Test.** `checks/cases/overlaid-state-mixes-printed-attempt`.
