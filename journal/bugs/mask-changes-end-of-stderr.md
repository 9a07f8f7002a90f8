# mask-changes-end-of-stderr

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A command with no secret succeeds, and its `stderr` ends in `mode=test`. The run's password starts with
  `test`, so `mode=***` is saved.
- **Promise.** SEC-3 (docs/secrets.md, "Forms that are masked").
- **Likely cause.** A regression from 567b8450 for commands without secrets. `carry_all` in
  crates/commands/src/attempt/output.rs ends with `Mask::flush`, which takes the text as cut short. To mend it, settle the end
  as `masked_name` does if the command has succeeded.
- **Test.** `checks/open-bugs/tests/mask-changes-end-of-stderr`, which is expected to fail.
