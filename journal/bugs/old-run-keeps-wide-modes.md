# old-run-keeps-wide-modes

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** By reading: such files are now copied for their owner alone, and `run/src/changes.rs` has no row for that.
- **Cause.** The table of [changes](../rule-older-releases.md) missed it.
- **Fix.** A row refuses a run that had begun, with `read_files` beside `write_files` or commands. Its state doesn't say which disks it read.
- **Test.** `checks/cases/old-run-keeps-wide-modes`, which checks the refusal. No such disk was tried.
