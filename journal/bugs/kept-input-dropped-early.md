# kept-input-dropped-early

Status: fixed

Found by a model, with the simulator (seed 704306260 at size 15).

**How it showed.** With one place, a run ended as `over_limit` although all its data fitted in the spool.

**Cause.** Input that is kept for a reader's turn was dropped once a page of the largest size might not fit.

**Fix.** It stays until a page really has been refused.

**Test.** `input_that_is_kept_for_a_turn_is_not_dropped_while_it_fits`, in `crates/sim/tests/scarcity.rs`. It has the seed, which
may drift.

**Cost.** None known.
