# try-missing-source-unclaimed

Status: fixed

- **Found by:** a model, testing files and object storage.
- **How it shows:** If a `try` reads a path that another step of the run writes, timing decides whether the run fails with "both
  reads and writes", or succeeds having found it missing.
- **Cause:** Only a source claims its path, and one that is found missing never starts.
- **Tried:** The look was made to claim its path or glob. The case passed, but a program that writes `settings` only if `try` finds
  it missing then failed with "both reads and writes". That works in `7c2986b`, so the change was undone.
  Only the graph knows whether a write depends on the look, and claims know nothing of it.
  - Weighed, not built: to number the looks in the compiler, and give each sink the numbers that it depends on. The items of an `each`
    share a number, so one item could write what another had looked for.
- **Fix:** The look journals its path or glob, with its own place in the running graph. When a sink takes such a path at a commit, the root
  traces the plans from that place to the sink's, and refuses the commit unless the sink is reached.
- **Followed by:** [item-gives-what-another-seeks](item-gives-what-another-seeks.md).
- **Test:** crates/cli/tests/runs/saving/looking.rs.
