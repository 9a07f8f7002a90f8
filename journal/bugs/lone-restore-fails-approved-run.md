# lone-restore-fails-approved-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** Without replicas, a run that had succeeded was shown as taken over after a restore.
- **Cause.** Only replicas caught up with a later term.
- **Fix.** An adopted run catches up, unless its own root has just been replaced.
- **Test.** `checks/cases/lone-restore-fails-approved-run`.
