# file-list-in-memory

Status: open
Class: C
Group: 21
Summary: `GET /v1/runs/ID/files` builds its whole answer in the service's memory. A download also holds the path of each sink, which matters if a run has a `write` for each of very many items, and of each file of an unfinished rolling sink.

- **Found by** a model, which fixed [download-lists-all-in-memory](download-lists-all-in-memory.md).
- **Cause.** `RunFiles::list` (crates/service/src/files.rs) fills one `FileList`. `outputs` and `rolled_files`
  (crates/storage/src/status.rs) give vectors.
- **A fix to try.** Stream the list from its `PathSet`, and put the sinks in a `PathMap`.
- **Test.** `checks/open-bugs/tests/file-list-in-memory`, which is expected to fail. It shows the list only.
