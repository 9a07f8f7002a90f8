# log-gap-shows-base64-secret

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A failed command has printed the base64 of a secret that it got as data. The gap in the log of its long
  `stdout` cuts that, and the rest is shown unmasked.
- **Likely cause.** crates/commands/src/attempt/tail.rs:80. The root's mask sees only the end, and knows base64 only from its
  start.
- **Elsewhere.** (read) any other cut of such lines, as by `tail`.
- **Tried.** Nothing yet.
- **A fix to try.** hide fragments of the base64 forms too, as crates/commands/src/mask/fragments.rs does for the plain one.
- **Test.** `checks/open-bugs/tests/log-gap-shows-base64-secret`, which is expected to fail.
