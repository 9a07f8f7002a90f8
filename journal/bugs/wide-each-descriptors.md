# wide-each-descriptors

Status: open
Class: C
Group: 22
Summary: Each waiting sink holds a descriptor. With a limit of 1,024, an `each` of width 1,200 that saves a file in each item ends as `over_limit`, where it could just take longer.

- **Found by** a model.
- **How it showed.** Each waiting sink holds a descriptor. With a limit of 1,024, an `each` of width 1,200 that saves a file
  in each item ends as `over_limit`, where it could just take longer.
- **Likely cause.** crates/sinks/src/file.rs. A waiting sink keeps its staging file open.
- **Elsewhere.** none seen. Sources were mended.
- **Tried.** Nothing yet.
- **A fix to try.** let only 256 sinks hold a descriptor, as for sources.
- **Mind.** a sync through a new descriptor can miss a failed write-back (the other form of
  `commit-after-failed-sync-trusted`). Sync a file before its descriptor is given up.
- **Test.** `checks/open-bugs/tests/wide-each-descriptors`, which is expected to fail.
