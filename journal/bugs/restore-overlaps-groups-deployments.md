# restore-overlaps-groups-deployments

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** After a restore, a group's next run started while the engine of one that the backup had as queued still deployed.
- **Cause.** Only a run that the backup showed at work was outwaited.
- **Fix.** No run of a group starts until the longest lease and grace have passed since the restore was found. See also `forgotten-lease-outlasts-restore`.
- **Test.** `checks/cases/restore-overlaps-groups-deployments`. The simulator has such engines, but none of 600 seeds shows this bug.
