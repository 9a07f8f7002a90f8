# kept-times-mix-attempts

Status: fixed

- **Found by** a model, as what remained after the fix of
  [write-files-times-mix-attempts](write-files-times-mix-attempts.md).
- **How it showed.** After a loss, the kept files of a `repeatable` command that also has `emit` were saved with the times
  of two attempts.
- **Cause.** `emit` exempted the whole command, though kept files come by path and not by time.
- **Fix.** The exemption holds only if it keeps at most one name, with an extension and no wildcard, as for a playlist. A
  folder with such a name would still be exempt. Sending kept files oldest first was rejected, since that order differs
  between attempts.
- **Test.** `a_command_whose_times_are_saved_or_packed_is_not_repeatable`, in `crates/lang/tests/language/layouts.rs`.
- **Cost.** The files of other such commands are acknowledged when they have ended. Speed not measured.
