# restored-folder-revives-waiting-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** Without replicas, a cancelled run waited again after a restore.
- **Cause.** Only replicas recalled the cancels of waiting runs.
- **Fix.** Every service with a bucket does.
- **Test.** `checks/cases/restored-folder-revives-waiting-run`.
