# reuse-takes-twin-step

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A test ran before and after a migration, and failed after it. `--reuse` gave it the earlier pass.
- **Cause.** Notes were found by the command and its inputs alone, and one could be taken any number of times.
- **Fix.** A note has its step's name, and stands for one step at most. A step that failed, or that waits for other commands, takes only its own.
- **Test.** `a_test_that_failed_after_a_migration_is_not_given_the_pass_of_its_twin` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** Notes have a new format, and earlier ones are ignored. Equal items no longer share one result.
