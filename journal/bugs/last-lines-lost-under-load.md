# last-lines-lost-under-load

Status: open
Class: A
Group: 12
Summary: Under load, a failed command's last lines were once missing from its log.

- **Found by** a model, on 0.5.0.
- **More** is in [untraced-leads](../untraced-leads.md).
- **Test.** None yet.
