# shared-mapped-edit-keeping-time

Status: open
Class: A
Group: 4
Summary: A command that edits a `shared` file through `mmap`, and then puts its times and mode back, isn't noticed. Later items read the edit.

- **Found by** a model.
- **How it showed.** As what remains after the fix of [shared-edit-keeping-time-unnoticed](shared-edit-keeping-time-unnoticed.md).
- **Cause.** The kernel reports no write through a mapping. It reports the restoring of both times just as it does a new link.
- **Elsewhere.** With no watch, content is compared only at a command's end, so the `stdout` of a `repeatable` one may count first.
- **A fix to try.** Also watch for the closing of a file that was open for writing, and compare only that file's content. It needs a
  hash of each file from its lay-out. Failing at such a closing would refuse SQLite, which opens so whenever it may.
- **Test.** `checks/open-bugs/tests/shared-mapped-edit-keeping-time`, which is expected to fail.
