# failed-folder-keeps-credentials

Status: limit

- **Found by** a model.
- **How it showed.** One command decrypts a signing key with the run's secret, and the next, which uses the key, fails. The
  key stays in the state, and `offshoot shell` gives it with no passphrase.
- **Likely cause.** (read) crates/commands/src/attempt/remains.rs:45,136 knows only of this command's secrets.
- **Elsewhere.** (seen) the key is also in `journal` and `finished-1` in plain text. See `state-keeps-passed-secret`.
- **Tried.** Nothing yet.
- **A fix to try.** leave out inputs that come from a command that had a secret. That helps only if the other two copies go
  too. And it would empty the shell of every test whose build had a token, so it may hurt more than it helps: consider
  letting a program mark such an output.
- **Why it stays.** The program made the key an ordinary output, which `resume` needs, and nothing tells it from any other. Decrypt and sign in one command, as with `steps`.
- **Test.** `checks/cases/failed-folder-keeps-credentials` checks that form.
