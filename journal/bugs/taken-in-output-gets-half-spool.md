# taken-in-output-gets-half-spool

Status: fixed

Found by a model, with the simulator.

**How it showed.** With one place for a producer and its reader, the run ended as `over_limit` with the spool half empty
(`--seed 5010958`).

**Cause.** Output that is taken in to free a place counted as running ahead by choice, which stops at half of the quota.

**Fix.** It may take all of the quota once its reader has stood still for 2 s.

**Test.** `output_that_waits_for_its_producers_place_may_take_the_whole_spool`, in `crates/sim/tests/scarcity.rs`.

**Cost.** None known; speed not measured.
