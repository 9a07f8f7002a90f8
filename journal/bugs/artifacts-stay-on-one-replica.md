# artifacts-stay-on-one-replica

Status: fixed
Class: A
Group: 12

- **Found by** a model. With three replicas, 13 of 24 listed artifacts gave 404. With roots on hosts, 38 of 38 runs had none.
- **Cause.** They were only in the root's local state.
- **Fix.** A manifest travels as the log does, and each body is in the bucket before its line. A commit waits for that upload. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/artifacts-stay-on-one-replica`, and `files::artifacts_outlast…` and `closing` in the service's tests.
