# loss-reruns-whole-each

Status: fixed

- **Found by** a model, measuring what a lost engine costs.
- **How it showed.** One of a pool's four engines was killed. All 20 items ran again, 16 of them from healthy engines.
- **Cause and fix.** Four slips in how joined items were kept. [Lineage](../lineage-of-items.md) took the place of that.
- **Test.** `crates/sim/tests/stories/losses.rs`.
