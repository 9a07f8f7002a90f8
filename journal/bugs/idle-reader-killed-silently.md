# idle-reader-killed-silently

Status: fixed

- **Found by** a model.
- **How it showed.** A command pipes its result to an uploader and exits. The uploader has read it all, and waits for a slow
  server. It is killed after `--grace`, and the run succeeds with nothing uploaded.
- **Cause.** An idle reader was taken for a daemon.
- **Fix.** One that is still in the command's session fails the step.
- **Test.** `a_reader_fails_the_command_if_it_is_still_at_work_or_in_the_session`, in `crates/commands`.
- **Cost.** A daemon that inherits a pipe needs `setsid` or `</dev/null`.

[The rule for how a command ends](../rule-command-ends.md) has since replaced that fix and its test.
