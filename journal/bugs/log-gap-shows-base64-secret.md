# log-gap-shows-base64-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A failed command has printed the base64 of a secret that it got as data. The gap in the log of its long
  `stdout` cuts that, and the rest is shown unmasked.
- **Likely cause.** crates/commands/src/attempt/tail.rs:80. The root's mask sees only the end, and knows base64 only from its
  start.
- **Elsewhere.** (read) any other cut of such lines, as by `tail`.
- **Tried.** Any 8 letters in a row of the base64 are now hidden. That leaves 1 of its 29 lines, where 26 showed.
- **A fix to try.** give each engine all of the run's secrets, so that it masks before it cuts.
- **Test.** `checks/open-bugs/tests/log-gap-shows-base64-secret`, which is expected to fail.
