# shutdown-counts-as-result

Status: fixed

**Found by** a model, testing faults that similar systems have reported.

**How it showed.** When an engine's machine shuts down, engine and command get SIGTERM together. The command's end counts as
its own: the run fails, or saves and caches a cut-off output with exit 0.

**Cause.** The guard ignored SIGTERM, and any exit was judged as the command's own.

**Fix.** Whatever runs when the guard gets a signal to stop is lost, however it ends. A drain signals only the engine, so it
is told apart. The guard looks again just before each report, holds back a death by SIGTERM for 0.3 s in case its own signal
comes second, and starts nothing for 2 s. `emit` files and workers' answers count only after the guard has said that it
wasn't signalled. A command that exits with 0 on a signal that reaches it well before the guard can't be told from one that
finished.

**Test.** `attempts::forced_ends::a_command_that_is_signalled_with_its_engine_runs_again`, in `crates/cli/tests/runs`.

**Cost.** A signal to the guard alone loses its commands too, which fails a `once` command. Each answer of a worker costs a
round trip to the guard. Speed not measured.
