# restored-state-forgets-rejection

Status: open
Part: 1
Summary: A restored data folder asks again for an approval that was rejected.

- **Found by** a model.
- **How it showed.** A restored data folder asks again for an approval that was rejected.
- **Likely cause.** An answer is kept only in the run's state (crates/run/src/approvals.rs), so a restore takes it back.
- **Tried.** No fix was found. A backup from before the answer has the same bytes whether the run was then rejected, approved or
  left waiting. Failing all such runs would end those that only waited. The gate stays shut until somebody approves.
- **Test.** `checks/open-bugs/tests/restored-state-forgets-rejection`, which is expected to fail.
