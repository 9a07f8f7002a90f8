# shared-mapped-edit-keeping-time

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** As what remains after the fix of [shared-edit-keeping-time-unnoticed](shared-edit-keeping-time-unnoticed.md).
- **Cause.** The kernel reports no write through a mapping. It reports the restoring of both times just as it does a new link.
- **Elsewhere.** With no watch, content is compared only at a command's end, so the `stdout` of a `repeatable` one may count first.
- **Fix.** The watch also hears of the closing of a file that was open for writing, and that file's content is compared. Shared files that aren't a snapshot are now always hashed as they are laid out. A worker that keeps its mapping is noticed only once it closes that.
- **Test.** `checks/cases/shared-mapped-edit-keeping-time`.
