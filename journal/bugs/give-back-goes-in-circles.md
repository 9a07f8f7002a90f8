# give-back-goes-in-circles

Status: fixed

Found by a model, testing stress.

**How it showed.** At full capacity a named pool's engine is given back and handed to the same later step, for ever, and
no deadline ends it.

**Cause.** A named pool gave its new engine to the user with the lowest item numbers, which was the later step that had
just been given back.

**Fix.** A new engine goes first to the waiting user with the least path.

**Test.** `a_named_pools_new_engine_goes_to_its_earliest_user`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** None known; speed not measured.
