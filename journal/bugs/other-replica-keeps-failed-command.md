# other-replica-keeps-failed-command

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A run with a signed URL failed under one replica, and was resumed to success under another. The URL stayed in the
  first one's `commands.failed`.
- **Cause.** That folder is local also with a state in a bucket, and only the root that succeeds removes its own.
- **Fix.** With such a state its files are encrypted. The key is a note in the bucket, which a success that drops its records removes.
  What 0.4.0 wrote stays plain until the run expires.
- **Test.** `checks/cases/other-replica-keeps-failed-command`.
