# mask-holds-whole-line

Status: open
Part: 2

- **Found by** a model, testing the fixes of secrets, tokens and isolation.
- **How it showed.** A `live` command prints the whole line `ready to test` on `stderr`, and the run's password starts with
  `test`. Its reader doesn't get the line until it prints more, so a command that waits for that reader's work stalls.
- **Promise.** SEC-3 (docs/secrets.md says only that the possible start of a secret is held back).
- **Likely cause.** A regression from 4c4bfc6a, which 567b8450 spread to commands without secrets. `Wrapped::find` in
  crates/commands/src/mask/wrapping.rs stays open over a line end with no time limit. To mend it, hold nothing at a line end:
  show a lead of up to 7 bytes, and hide the rest by `follows`, as for leads of up to 3 now.
- **Test.** `checks/open-bugs/tests/mask-holds-whole-line`, which is expected to fail.
