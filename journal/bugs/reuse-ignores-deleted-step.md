# reuse-ignores-deleted-step

Status: fixed

- **Found by** a model, testing the fix of [reuse-ignores-skipped-step](reuse-ignores-skipped-step.md). `7c2986b` has it too.
- **How it showed.** A test had passed after a migration. That was deleted from the program, and `--reuse` gave the test its old pass.
- **Cause.** The wiring had to be the same only if the step waited for commands now.
- **Fix.** It must also be if the noted attempt may have waited: it had `after`, or was in a linked `each`, or in an `if` whose
  condition may come from a step.
- **Test.** `a_result_that_followed_a_step_is_not_reused_when_that_step_is_deleted`, in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Such commands run again after steps are added or removed, and when their items get new names. Speed not measured.
