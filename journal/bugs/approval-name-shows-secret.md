# approval-name-shows-secret

Status: open
Part: 1

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** An approval is named after a URL that holds a token. The last message shows ***, but the run's other
  messages and `offshoot status` show the token.
- **Promise.** SEC-1, SEC-3.
- **Likely cause.** A form of item-label-shows-secret. `ask` in crates/cli/src/own_run/approval.rs gets the name unmasked.
  `begin_builtin` in crates/core/src/execution/builtin.rs masks only the text of a `fail`.
- **Test.** `checks/open-bugs/tests/approval-name-shows-secret`, which is expected to fail.
