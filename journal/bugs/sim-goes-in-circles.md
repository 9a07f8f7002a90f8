# sim-goes-in-circles

Status: fixed

Found by a model, with the simulator (`--seed 200017013`), and again on real processes with random programs.

**How it showed.** On scarce engines, a pool's engine was given back again and again, and its finished items ran again.

**Cause.** Before an engine is given back, its running items' outputs are taken in. What its finished items had lent was not,
and went with it.

**Fix.** Those chunks are recalled at the same time. The seed now passes, though other changes also moved its timing. The
other seeds that went in circles were not rerun.

**Test.** `a_pools_engine_hands_over_what_it_has_lent_before_it_is_given_back`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** Those chunks are copied when engines are short. Speed not measured.
