# lost-frozen-engine-outlives-run

Status: fixed

Found by a fault test on an overloaded machine.

**How it showed.** With a long `--grace`, a run that had lost a paused engine took 20 s more to exit, and left that
engine, its guard and its sweeper behind.

**Cause.** An engine whose lease ran out was released with its whole grace, unless its place was wanted. The end of a
run cut the grace short only for silent engines that were still on the roster.

**Fix.** The root remembers the engines that were silent when they were lost, and releases them again as `silent` when
it ends. The orchestrator then kills them.

**Test.** `a_frozen_engine_whose_lease_ran_out_ends_with_the_run_however_long_its_grace`, in
`crates/cli/tests/runs/faults/stragglers.rs`.
