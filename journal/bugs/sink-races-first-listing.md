# sink-races-first-listing

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A sink puts an excluded file into an empty folder of a glob. Whether the glob gives that folder depends
  on which of them is first, so one program and input give two outputs.
- **Likely cause.** crates/storage/src/sources/tree.rs:214. A folder stays empty only if a listing has already seen it so.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** when judging whether a folder is empty, leave out the files that this run has added. The ledger has them.
- **Test.** `checks/open-bugs/tests/sink-races-first-listing`, which is expected to fail.
