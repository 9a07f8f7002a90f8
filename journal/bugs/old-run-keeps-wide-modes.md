# old-run-keeps-wide-modes

Status: open
Part: 1
Summary: A run of 0.4.0 that has read files with an ACL that can't be read, as on SMB, macOS or Windows, goes on after an upgrade, and may save them with the wider modes that it recorded.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** By reading: such files are now copied for their owner alone, and `run/src/changes.rs` has no row for that.
- **Cause.** The table of [changes](../rule-older-releases.md) missed it.
