# parked-cancel-runs-finally-twice

Status: open
Class: C
Group: 17
Summary: The `finally` of a parked run that was cancelled across a restart ran twice, once in over 800 cancels.

- **Found by** a model, on 0.5.0.
- **More** is in [promise-check-43ae9ee5](../promise-check-43ae9ee5.md).
- **Tried.** A reading of the rules for each moment of such a restart found no way. One guess is left: a service without `--orchestrator` takes its engines with it, so a command of `finally` on one is tried again.
- **Test.** None yet.
