# reuse-forgets-handed-off-steps

Status: fixed

- **Found by** a model, testing `--reuse`.
- **How it showed.** If a migration or its test was handed off, `--reuse` gave the test its old pass though the migration was now
  skipped or deleted.
- **Cause.** A command's number, and whether it may wait, were left out of the plans that other engines get. Every test of the earlier
  fixes ran on the root.
- **Fix.** Both travel with the plan. Notes that were made without them are retired.
- **Test.** `what_a_result_followed_is_known_wherever_either_step_ran`, in `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Two bytes or so for each command in a plan. Speed not measured.
