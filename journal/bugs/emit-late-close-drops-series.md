# emit-late-close-drops-series

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** A command that opens each file before it closes the last, and exits with 1, gave none of them.

**Cause.** The fix of emit-timeout-cuts-files doubted every late close before any failure.

**Fix.** They are doubted only if a signal ended the step, or it left processes.

**Test.** `attempts::emitted::a_command_that_exits_by_itself_gives_what_it_closed_late_and_keep_fills_a_gap`, in
`crates/cli/tests/runs`.

**Cost.** A program that exits by itself with several files open gives all but the last. Speed not measured.
