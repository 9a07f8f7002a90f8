# named-pool-asks-as-later-step

Status: fixed

Found by a model, testing stress.

**How it showed.** A named pool asks for its engine in the name of a later step, so an earlier one that needs it never
gets a place: no_engine.

**Cause.** A named pool's request was ranked by the user with the lowest item numbers, and never replaced for an earlier
step.

**Fix.** It is made for the waiting user with the least path, and made again when an earlier one comes.

**Test.** `a_named_pool_asks_as_its_earliest_user`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** None known; speed not measured.
