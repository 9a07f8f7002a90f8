# restored-run-stays-pending

Status: open
Class: C
Group: 5
Summary: If the replicas' database is restored to a time before a push whose run is going, that commit stays pending at the forge, and has no run to rerun. Push again.

- **Found by** a model, with a real Gitea. 0.5.0 passes the test only since it [built the commit again](restored-database-deploys-again.md).
- **Cause.** `Starts::recall` sees from the receipt that the run has begun, so it starts no other. But neither the run nor its board is in the database.
- **A fix to try.** Accept the run again under its id, so that it carries on from its state as those do that the database has. One that has ended must only be reported.
- **Test.** `checks/open-bugs/tests/restored-run-stays-pending`, which is expected to fail.
