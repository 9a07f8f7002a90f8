# slow-daemon-cuts-output

Status: fixed

- **Found by** a model, as what remains of [daemon-cuts-kept-file](daemon-cuts-kept-file.md).
- **How it showed.** A process that has left its command's session, and prints to `stdout` or pauses over a second before it
  writes a kept file, is killed, and the short output is saved.
- **Fix.** [The rule for how a command ends](../rule-command-ends.md). The pipe must close, and a daemon beside kept files must end.
- **Test.** `crates/commands/tests/commands/leftovers.rs`.
