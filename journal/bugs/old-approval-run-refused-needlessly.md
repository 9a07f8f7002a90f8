# old-approval-run-refused-needlessly

Status: open
Part: 3

- **Found by** a model, testing the fix of [old-run-rebuilds-after-approval](old-run-rebuilds-after-approval.md).
- **How it showed.** `resume` refuses a run of 0.3.0 that has an `approval` and any `repeatable` command, even one that has
  nothing to do with the approval. `cancel` doesn't run its `finally` either.
- **Promise.** UPG-1, whose list of changes is wider here than it need be.
- **Likely cause.** Its entry in `CHANGES` (crates/run/src/changes.rs) asks only whether the program has both.
- **Test.** `checks/open-bugs/tests/old-approval-run-refused-needlessly`, which is expected to fail.
