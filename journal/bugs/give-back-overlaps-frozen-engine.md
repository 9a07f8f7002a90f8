# give-back-overlaps-frozen-engine

Status: fixed

Found by a model, testing leads.

**How it showed.** When an engine that has just frozen is given back for lack of places, its command starts again
elsewhere while the old attempt still runs.

**Cause.** An engine that was given back held up only `finally`.

**Fix.** As in [orphan-overlaps-replacement](orphan-overlaps-replacement.md).

**Test.** The simulator's check for two attempts at once, and `a_frozen_engine_below_a_killed_one_is_waited_out`, which
takes the same path in the root, in `crates/cli/tests/runs/faults/overlaps.rs`.

**Cost.** The next attempt waits for a lease.
