# forgotten-lease-outlasts-restore

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **Cause.** The backup knows nothing of that run, and its root has gone.
- **Fix.** After a restore, no run of a group starts until the orchestrator has once said that no engine may be at work for a root from before it that has gone. That takes at most `--reap-after`, and the orchestrator must answer. Left open: [cut-off-engine-outlasts-restore](cut-off-engine-outlasts-restore.md).
- **Test.** `checks/cases/forgotten-lease-outlasts-restore`.
