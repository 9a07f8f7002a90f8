# reuse-ignores-skipped-step

Status: fixed

- **Found by** a model, testing the language and the cache. `7c2986b` has it too.
- **How it showed.** A test had passed after a migration. The next run left that migration out, by a branch or a shorter list, and
  `--reuse` gave the test its old pass.
- **Cause.** Only the steps that this run had were compared with the earlier run's.
- **Fix.** The notes have each attempt's command. The planner marks a cause that is in an `if` or an `each` which its follower
  isn't in. Every step that the earlier run made of such a command must have been taken, but for those in other items of an `each`
  that the follower is in too.
- **Test.** `a_result_that_followed_a_step_is_not_reused_when_that_step_is_left_out`, in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Such a follower runs again if the run that has its result reused another, if a treatment with that branch is called
  elsewhere and that call hasn't been taken yet, or if in an `each` with `after` an item that started before it hasn't. Speed not
  measured.
