# stderr-keeps-passed-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** One command writes the run's secret into a settings file, and the next quotes that line in a warning.
  The log shows ***, but the saved `stderr` has the secret.
- **Likely cause.** (read) crates/commands/src/attempt/output.rs:139 masks only for a command with secrets of its own. The
  root masks the log later, but not the stream.
- **Elsewhere.** `caught-fail-message-has-secret`.
- **Tried.** Nothing yet.
- **A fix to try.** mask a `stderr` that is read with the secrets of the commands upstream. That tells its engine of secrets
  which it could already ask for.
- **Test.** `checks/open-bugs/tests/stderr-keeps-passed-secret`, which is expected to fail.
