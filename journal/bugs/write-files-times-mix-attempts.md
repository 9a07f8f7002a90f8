# write-files-times-mix-attempts

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** After a lost engine, `write_files` of a `repeatable` command's kept files saved the times of two
  attempts.
- **Cause:** That of [tar-times-mix-attempts](tar-times-mix-attempts.md).
- **Fix:** The same, unless the command has `emit`. Emitted files are there to be saved while it runs, and come in the order
  of their times, which a later attempt keeps. What remains: the several kept files of a command that also has `emit` may
  still come from two attempts. Giving a replay the first attempt's times is impossible, since those of the files that never
  arrived died with the engine.
- **Test:** `a_command_whose_times_are_saved_or_packed_is_not_repeatable` (crates/lang/tests/language/layouts.rs), which shows
  the old plan beside the new.
- **Cost:** Kept files are acknowledged only once all have arrived. examples/hls.flow is unaffected. Speed not measured.
