# emit-steps-drops-whole-file

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** The last report of a failed one of `steps` was missing from the middle of its series, though `keep` named
it.

**Cause.** The fix of steps-failed-step-saves-folders withheld it from `emit`, and `keep` left out all that `emit` matches.

**Fix.** `keep` gives what `emit` passed over in the middle of a series.

**Test.** `attempts::emitted::a_command_that_exits_by_itself_gives_what_it_closed_late_and_keep_fills_a_gap`, in
`crates/cli/tests/runs`.

**Cost.** It comes after the emitted files. Speed not measured.
