# download-lists-all-in-memory

Status: open
Class: B
Group: 21
Summary: A download has all of a run's files in the service's memory.

- **Found by** a model, on 0.5.0.
- **More** is in [backup-index-on-disk](../backup-index-on-disk.md).
- **Test.** None yet.
