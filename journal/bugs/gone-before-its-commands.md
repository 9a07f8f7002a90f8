# gone-before-its-commands

Status: fixed

**Found by** the project's CI, and a model that traced the failure.

**How it showed.** `a_frozen_engine_below_a_killed_one_is_waited_out` failed once: the second attempt began 36 ms after the
kill, beside the first.

**Cause.** Two reports ran ahead of the guard, which is what kills commands. An orphan told the root that its commands were
gone before it had asked its guard to kill them. A `SIGSTOP` takes a moment to reach all threads, so a frozen orphan could
say that and then stay. And a supervisor reported a killed engine's end at once, while its guard might not have run yet.

**Fix.** The orphan's word is part of its last action, and is sent once the guard has ended. The guard inherits the lock that
the engine holds as its standard output, and the supervisor waits for that lock before it reports a death. It waits 10 s at
most, since a wrapper's other children can hold the lock too. On Windows the guard's standard output is its line, so there the
supervisor doesn't wait.

**Test.** `an_orphan_whose_guard_is_slow_is_waited_for` and `a_killed_engines_slow_guard_is_waited_for`, in
`crates/cli/tests/runs/faults/overlaps.rs`. Both failed before the fix.

**Cost.** A replacement also waits for the guard to remove the dead engine's folders. Speed not measured.
