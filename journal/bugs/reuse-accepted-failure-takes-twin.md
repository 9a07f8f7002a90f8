# reuse-accepted-failure-takes-twin

Status: fixed

- **Found by** a model, testing the fix of [reuse-takes-twin-step](reuse-takes-twin-step.md).
- **How it showed.** A test with `check: false` failed before a migration and passed after it. `--reuse` gave the first the second's pass.
- **Cause.** Only a rejected status kept a step from taking an equal command's result.
- **Fix.** Any attempt that leaves no result does, and the result of a step with `after` goes to no other.
- **Test.** `a_test_whose_failure_was_accepted_is_not_given_the_pass_of_its_twin` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** A renamed step with `after` runs again.
