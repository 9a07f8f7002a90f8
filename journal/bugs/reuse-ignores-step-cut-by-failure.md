# reuse-ignores-step-cut-by-failure

Status: fixed

- **Found by** a model, testing the fix of [reuse-ignores-skipped-step](reuse-ignores-skipped-step.md). `7c2986b` has it too.
- **How it showed.** A test kept its old pass when a caught failure kept the migration before it from starting.
- **Cause.** Only an `if` and an `each` were known to leave steps out.
- **Fix.** A command in a `try` is treated in the same way.
- **Test.** `a_result_that_followed_a_step_is_not_reused_when_a_caught_failure_skips_that_step`, in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** As there.
