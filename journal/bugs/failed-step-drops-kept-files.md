# failed-step-drops-kept-files

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** In a `try`, a command whose service dies, or one of whose `keep` globs matches nothing, gives none of the
files that it keeps.

**Cause.** Only a rejected status and a timeout were salvaged.

**Fix.** Every failure that a `try` catches is.

**Test.** `attempts::forced_ends::a_caught_command_gives_its_files_whatever_made_it_fail`, in `crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
