# shared-slot-blocks-free-engine

Status: fixed

- **Found by** a model, testing the fix of [drain-passes-pool-size](drain-passes-pool-size.md), which caused it.
- **How it showed.** Once a reader shared the slot of a `live` command, the named pool's idle engine got no more work, and the run hung.
- **Cause.** The shared slot counted twice against the pool's size.
- **Fix.** Each engine counts for at most its `slots`.
- **Test.** `a_slot_that_is_shared_leaves_the_pools_other_engine_free`, in `crates/cli/tests/runs/contract/named_pools.rs`. Chance decides
  whether a run meets the case, so it makes ten.
- **Cost.** None known. Speed not measured.
