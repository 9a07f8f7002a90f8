# unsent-checkpoint-fills-disk

Status: open
Class: C
Group: 20
Summary: By reading, a checkpoint of over 1 GiB that is replaced before it is sent may fill its command's file system.

- **Found by** a model, on 0.5.0.
- **More** is in [untraced-leads](../untraced-leads.md).
- **Test.** None yet.
