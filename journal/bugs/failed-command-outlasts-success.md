# failed-command-outlasts-success

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A command with a signed URL failed, and `resume` then succeeded. The URL stayed in `commands.failed`.
- **Fix.** A success that drops its records removes that folder first. [Another machine's](other-replica-keeps-failed-command.md) stays.
- **Test.** `a_success_forgets_the_signed_url_of_a_command_that_had_failed` (crates/cli/tests/runs/contract/urls.rs).
