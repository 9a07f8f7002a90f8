# atomic-restore-revives-waiting-run

Status: fixed
Class: A
Group: 7

- **Found by** a model.
- **How it showed.** A dump was restored in one transaction under live replicas, and a cancelled run waited again.
- **Cause.** A restore was noticed only if a connection broke or saw the tables missing.
- **Fix.** Each heartbeat asks whether the database still has this replica's last one, whose time only rises. It costs one more query in each.
- **Test.** `checks/cases/atomic-restore-revives-waiting-run`. The replicas' simulator uses the same query, but passes without it.
