# try-saves-torn-live-file

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A `live` command in a `try`, on another engine, cuts a feed into segments. The feed turns out to be damaged
  while a segment is on its way. That sound engine is stopped for "a message that makes no sense", and the run fails.
- **Likely cause.** `skip_command` (crates/core/src/execution/command.rs) ends the command's files as whole in the middle of one.
- **Tried.** On the root, a part of the segment used to be saved with exit 0. That is fixed, but for stored runs: `Survey::tears`
  (crates/lang/src/emit/survey.rs) now has each file of such a command held until it is whole.
- **A fix to try.** Have `skip_command` end the outputs with the input's own `End::Caught`, which
  [live-try-catches-outer-failure](live-try-catches-outer-failure.md) needs too.
- **Test.** `checks/open-bugs/tests/try-saves-torn-live-file`, which is expected to fail.
