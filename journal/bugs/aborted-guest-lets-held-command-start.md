# aborted-guest-lets-held-command-start

Status: fixed

Found by a model, with the simulator.

**How it showed.** Two attempts at one command ran at once, in 2 of about 400,000 seeds.

**Cause.** A hand-off inside a pool's item was held until an orphan was gone. When the item was taken back, its hold was
lifted before its steps were dropped, so the inner engine was told to proceed and only then to stop.

**Fix.** The steps are dropped first.

**Test.** `a_command_that_is_held_for_an_orphan_does_not_start_when_its_subgraph_is_taken_back`, in
`crates/sim/tests/scarcity.rs`.

**Cost.** None.
