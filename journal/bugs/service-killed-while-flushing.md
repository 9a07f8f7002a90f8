# service-killed-while-flushing

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** A service that is still writing its file when `--grace` ends is killed in silence, and `keep` saves the
cut-off file, with exit 0.

**Cause.** How a stopped service ended was thrown away.

**Fix.** The guard reports a tree that outlasted its grace. The step then fails if its files are read, and otherwise logs
it. Its folders aren't saved. A service's own status after SIGTERM still doesn't count, since sound programs give all kinds.

**Test.** `attempts::forced_ends::a_service_that_had_to_be_killed_fails_a_command_that_gives_files`, in
`crates/cli/tests/runs`.

**Cost.** A service that ignores SIGTERM fails a step that gives files. Speed not measured.
