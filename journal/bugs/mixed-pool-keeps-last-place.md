# mixed-pool-keeps-last-place

Status: fixed

- **Found by:** the simulator, on a program that a model wrote. A model worked on the fix.
- **How it showed:** With one place left, a pool whose items ask for different engines waited for ever, past `--deadline`.
- **Cause:** A pool with waiting items let go of no idle engine, even one of a kind that none of them could use. That engine still
  counted as an earlier item's, so the wait had no deadline.
- **Fix:** When capacity is short, a pool lets go of each idle engine that fits no waiting item.
- **Test:** `a_pool_lets_go_of_an_idle_engine_for_an_item_of_another_kind` (crates/sim/tests/stories/capacity.rs).
