# download-lists-all-in-memory

Status: fixed
Class: B
Group: 21

- **Found by** a model, on 0.5.0.
- **More** is in [backup-index-on-disk](../backup-index-on-disk.md).
- **Fix.** The names, what the journal says of them and the first names of hard links are in `PathMap`s, which are on the disk
  beyond 2 MiB each. A backup's bodies are asked for 4,096 entries at a time.
- **Left.** [file-list-in-memory](file-list-in-memory.md).
- **Test.** `checks/cases/download-lists-all-in-memory`.
