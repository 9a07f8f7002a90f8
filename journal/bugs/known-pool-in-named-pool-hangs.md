# known-pool-in-named-pool-hangs

Status: fixed

Found by a model, testing record.

**How it showed.** Known fault A2, with no recursion: three calls of a treatment whose step on a named pool has a pool
of its own hang for ever, with no fault.

**Cause.** Guests with one plan shared an inner pool, although different calls wait for one another.

**Fix.** An inner pool is shared only by the items of one call.

**Test.** `calls_on_a_named_pool_have_inner_pools_of_their_own`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** More engines for such programs.
