# emit-misses-truncate-and-other-name

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A command cut a complete `emit` file with `truncate`, or wrote to it under another name, after it had
  been read. The step succeeded with bytes that the command didn't leave.
- **Cause.** Neither is reported under the file's name, and its stamp was compared only as it was read.
- **Fix.** The size and time of each complete file are kept until it is removed, for up to 100,000 at once, and are compared
  when the command succeeds.
- **Test.** `attempts::emitted::a_file_that_has_been_given_may_not_be_cut_or_written_under_another_name`, in
  `crates/cli/tests/runs`.
- **Cost.** Up to about 4 MiB for a command that never removes its files. Dating a complete file forward under another name
  fails the step too. Speed not measured.
