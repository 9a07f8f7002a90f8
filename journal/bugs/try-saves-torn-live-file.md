# try-saves-torn-live-file

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A `live` command in a `try` cuts a feed into segments, and declares each when it is whole. The feed
  turns out to be damaged while a segment is on its way. The `try` ends that file where it stands, so `write_files` saves a
  part of it under its name. Exit 0.
- **Likely cause.** `Survey::tears` (crates/lang/src/emit/survey.rs:168) holds that every command takes back all it gave, so
  no `_whole_files` is put in. A `live` one doesn't: `skip_command` (crates/core/src/execution/command.rs:772-780) fails it
  at once, in the middle of a file. `_recover` then adds the missing `FileEnd` (crates/builtins/src/failures/mod.rs,
  `end_input`).
- **Elsewhere.** with `write_files` inside the `try`, the run fails with "the pieces of a file stream are out of order", and
  saves none of the whole segments. With the command `on engine()`, that sound engine is stopped for "a message that makes no
  sense: the parts of a file out of order".
- **Tried.** Nothing yet.
- **A fix to try.** count a `live` command as one that tears, or have it finish or drop its open file before it fails. Have
  `_recover` refuse to close an open file, so that the next such mistake is loud.
- **Test.** `checks/open-bugs/tests/try-saves-torn-live-file`, which is expected to fail.
