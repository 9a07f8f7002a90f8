# failed-folder-keeps-credentials

Status: open
Class: A
Group: 6
Summary: A key that one command decrypts and passes to another stays in the state of a run that hasn't succeeded, in plain text, and `offshoot shell` gives it. Decrypt and use it in one command.

- **Found by** a model.
- **How it showed.** One command decrypts a signing key with the run's secret, and the next, which uses the key, fails. The key is in
  `commands.failed`, `journal` and `finished-1`.
- **Cause.** Outputs are stored as they are, also in a run that has secrets.
- **Tried.** Nothing in code. It was filed as a limit, but a fix is possible. Encrypting the failed folders alone gains nothing.
- **A fix to try.** A run with secrets gets a random key, which is sealed in its note of secrets (`run/src/secret_history.rs`). Encrypt
  with it the core's records, the pieces of stored streams (`state/src/stored_stream.rs`), the notes for `--reuse`, commands'
  checkpoints and failed folders. Two things then need a decision: `--reuse` needs the earlier run's key, and a root that has no
  key could no longer run `finally`.
- **Test.** `checks/open-bugs/tests/failed-folder-keeps-credentials`. The case of that name checks the form with one command.
