# caught-fail-message-has-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A program's own `fail` quotes a server's answer, which has the token in it. Uncaught, the message shows
  ***. Caught by a `try` and saved in a report, it has the token.
- **Likely cause.** (from the manual) a `fail`'s message is left out of the masking that other caught messages get in
  crates/core/src/execution/builtin.rs:361.
- **Elsewhere.** `caught-test-name-has-secret`.
- **Tried.** Nothing yet.
- **A fix to try.** mask it like the others.
- **Test.** `checks/open-bugs/tests/caught-fail-message-has-secret`, which is expected to fail.
