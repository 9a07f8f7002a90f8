# restore-stalls-groups-on-own-orchestrator

Status: fixed
Class: B
Group: 7

- **Found by** a model. No release had it: it came with the fix of [forgotten-lease-outlasts-restore](forgotten-lease-outlasts-restore.md).
- **How it showed.** After a restore, no run of a group ever started at a service whose orchestrator knows only the documented protocol.
- **Cause.** The service waited for an overview, which isn't part of that protocol.
- **Fix.** When it gets none, it greets the orchestrator as a run does. A welcome without `dormancy` isn't the built-in one's, and the group then waits only for the leases that the service knows. See [cut-off-engine-outlasts-restore](cut-off-engine-outlasts-restore.md).
- **Test.** `checks/cases/restore-stalls-groups-on-own-orchestrator`.
