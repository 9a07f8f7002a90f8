# drain-passes-pool-size

Status: fixed

Found by a model, checking a record against the promises.

**How it showed.** When the engine of a `pool(size: 1)` was drained while a finished item's output still waited there, that item
ran again on a new engine beside the one that was running on the old.

**Cause.** The oldest item was moved first, whether or not it had the turn, and the commands on an engine that is leaving didn't
count against the pool's size.

**Fix.** They count. Items that have a turn move first, and the others only when the pool has room for them. A first form
only refused the free slot, so an item was queued and recalled for that slot without end (seed 720306993 at size 15). The slot now
doesn't count as spare.

**Test.** `a_drained_engine_counts_against_its_pools_size_while_a_command_runs_there`, in `crates/sim/tests/stories/places.rs`,
and `a_slot_that_a_drained_engine_blocks_recalls_no_item`, in `crates/sim/tests/scarcity.rs`.

**Cost.** A drain can take an item's time longer, and a `once` command on a drained engine keeps its slot from later items until it
ends. Speed not measured.
