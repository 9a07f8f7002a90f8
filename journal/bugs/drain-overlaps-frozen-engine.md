# drain-overlaps-frozen-engine

Status: fixed

Found by a model, testing leads.

**How it showed.** When a frozen engine is drained, its command starts again at once, and both attempts run until the
old lease ends.

**Cause.** A move started the next attempt with no word from the old engine.

**Fix.** As in [orphan-overlaps-replacement](orphan-overlaps-replacement.md).

**Test.** `a_frozen_engine_that_is_drained_is_waited_out`, in `crates/cli/tests/runs/faults/overlaps.rs`.

**Cost.** The next attempt waits for a lease.
