# daemon-cuts-output-pipe

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** With `daemons: true`, a daemon was killed in the middle of one of the `output_pipes`. The cut stream was saved.
- **Cause.** The guard looked for writers of `stdout`, `stderr` and kept files only.
- **Fix.** A pipe that is read counts as a kept file does, both if it is open and if it changes while only daemons are left. At the
  attempt's end the kernel is also asked whether the pipe has any writer, which finds one outside the tree.
- **Cost.** A command with such a pipe that leaves an idle daemon ends a second later, as one with `keep` does.
- **Test.** `crates/commands/tests/commands/wholeness.rs`, with each kind of writer.
