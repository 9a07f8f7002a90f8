# item-holds-back-its-sources-status

Status: fixed

Found by a model, with the simulator (seed 710083610).

**How it showed.** After a resume with a small spool, a run hung.

**Cause.** An `each` read both the output and the status of one command. An item waited for a sink's result, which isn't given
before that status is settled, and that takes a copy of the whole output. The `each` held the output back, and the spool was
full. It counted as merely busy, since only its stream of items was looked at, and that was settled.

**Fix.** An `each` whose items wait for sinks counts as stuck while anything that it reads is unsettled. Its data is then
dropped at the quota, and replayed later.

**Test.** `an_item_whose_sink_waits_for_the_status_of_its_source_does_not_hold_that_back_for_ever`, in
`crates/sim/tests/scarcity.rs`. It is the seed, which may drift.

**Cost.** Such an `each` may spool more. If it is only slow, and its input can't be made again, a full spool ends the run as
`over_limit`, as it did already while its items were unsettled.
