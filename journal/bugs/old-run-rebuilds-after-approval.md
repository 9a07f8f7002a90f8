# old-run-rebuilds-after-approval

Status: fixed

- **Found by** a model, reading its fix of [approved-build-not-deployed](approved-build-not-deployed.md).
- **How it showed.** A run that 0.3.0 began doesn't save a `repeatable` build before it asks for an approval, so it can deploy another.
- **Cause.** A stored run keeps its steps, and 0.3.0 may have kept nothing to compare a second build with.
- **Fix.** `resume` refuses a run of 0.3.0 that has both an `approval` and a `repeatable` command.
- **Test.** `checks/cases/old-run-rebuilds-after-approval`.
- **Cost.** Such a run must be finished before the upgrade, or started anew.
