# sim-hangs

Status: fixed

Found by a model, with the simulator.

**How it showed.** `--seed 201021633` stood still after the spool had refused two pages.

**Cause.** A finished linked item was revived, since its result had been dropped. Its last step had a checkpoint, so it
waited for its readers to say where to start. One of them only keeps the result for later items, and never says. The one item
that would have asked was waiting for memory, behind the revived one.

**Fix.** A step doesn't wait for a reader that only keeps a result.

**Test.** `a_linked_item_that_is_revived_does_not_wait_for_items_that_wait_for_its_memory`, in
`crates/sim/tests/scarcity.rs`.

**Cost.** None known; speed not measured.
