# reuse-takes-large-secret-output

Status: fixed

- **Found by** a model, testing others' leads.
- **How it showed.** A command that printed a secret in over 64 KiB of output was reused.
- **Cause.** Only the small outputs that go with a note were searched.
- **Fix.** Outputs are searched as they pass.
- **Test.** `a_command_that_printed_its_secret_among_much_else_is_not_reused` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** One search of the output for each of a reusable command's secrets. Speed not measured.
