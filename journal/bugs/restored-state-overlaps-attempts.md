# restored-state-overlaps-attempts

Status: fixed
Class: B
Group: 7

- **Found by** a model.
- **How it showed.** A restored state started a command beside the engine of a root that it didn't know.
- **Cause.** It believed its journal that no engine was left.
- **Fix.** A copy always waits for a lease.
- **Test.** `checks/cases/restored-state-overlaps-attempts`.
