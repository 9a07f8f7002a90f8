# pool-item-starved-by-later-step

Status: fixed

Found by a model, testing stress.

**How it showed.** An item on a pool's second engine needs the only GPU, which a later step holds while it waits for
that item: no_engine.

**Cause.** An item on a pool's second engine was never essential, so it couldn't take a place from a later step.

**Fix.** When nothing moves, the waiting claim with the least path becomes essential for as long as it lasts, if a later
step has a place that it could use. Standings are also reviewed when a pool's engine goes on to another item.

**Test.** `an_item_on_a_pools_second_engine_goes_before_later_steps`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** None known; speed not measured.
