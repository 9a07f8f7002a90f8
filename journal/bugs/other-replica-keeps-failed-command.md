# other-replica-keeps-failed-command

Status: open
Part: 1
Summary: If a command fails on one machine and its run succeeds on another, the first keeps that command's arguments and variables, signed URLs among them, until the run expires.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A run with a signed URL failed under one replica, and was resumed to success under another. The URL stayed in the
  first one's `runs/ID/state/commands.failed/1/surroundings.json`, which only the service's user can read. A `Secret` is masked there.
- **Likely cause.** `commands.failed` is in the root's local folder, also with a state in a bucket, and only the root that succeeds
  removes its own. By reading, a host's `roots/ended` and another machine's local folder for a `resume` by hand keep it too.
- **Test.** `checks/open-bugs/tests/other-replica-keeps-failed-command`.
