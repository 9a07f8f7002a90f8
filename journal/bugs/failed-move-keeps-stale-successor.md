# failed-move-keeps-stale-successor

Status: open
Part: 3
Summary: A run that a failed move to replicas had copied keeps the `superseded_by` that it had then.

- **Found by** a model, trying [the rule for restores](../rule-restores.md).
- **Tried.** Nothing yet.
- **Test.** None yet.
