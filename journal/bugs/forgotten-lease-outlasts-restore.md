# forgotten-lease-outlasts-restore

Status: open
Class: A
Group: 7
Summary: After a restore of a service without a bucket, a group waits for the longest `--lease` that it knows of. A forgotten run with a longer one may still deploy after the next.

- **Found by** a model.
- **Cause.** The backup knows nothing of that run, and its root has gone.
- **A fix to try.** Have the orchestrator confirm that the team's engines from before the restore are quiet.
- **Test.** `checks/open-bugs/tests/forgotten-lease-outlasts-restore`, which is expected to fail.
