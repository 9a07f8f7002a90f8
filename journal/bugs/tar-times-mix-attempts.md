# tar-times-mix-attempts

Status: fixed

- **Found by:** a model, testing plain use. A model worked on the fix.
- **How it showed:** After a lost engine, `tar(times: true)` of a `repeatable` command's files held the times of two
  attempts.
- **Cause:** Times are outside a stream's digest, so the second attempt passed for the first.
- **Fix:** `repeatable` has no effect on a command whose files reach a `tar` whose `times` isn't the literal `false`. Stored
  runs keep their plan.
- **Test:** `a_command_whose_times_are_saved_or_packed_is_not_repeatable` (crates/lang/tests/language/layouts.rs), which shows
  the old plan beside the new.
- **Cost:** Such an archive is acknowledged only when the command has ended. Speed not measured.
