# same-path-large-input-deadlock

Status: fixed

- **Found by** a model.
- **How it showed.** Two runs with `same_path` steps can deadlock if the input that waits is over half of the free disk.
- **Cause.** A step takes its path before its input has come, so it can hold that while its producer waits for another.
- **Fix.** The wait has the deadline, so a run ends by name and frees its paths. The circle itself can still form. See [the
  rule](../rule-deadlines.md).
- **Test.** `a_wait_for_a_path_that_another_run_has_ends_at_the_deadline`, in
  `crates/cli/tests/runs/attempts/lasting.rs`, and `checks/cases/same-path-large-input-deadlock`.
