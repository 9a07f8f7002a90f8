# sim-diverges-without-need

Status: fixed

- **Found by:** a model, with the simulator. A model worked on the fix.
- **How it showed:** Seeds 900827, 5000445 and 5010692 ended as `diverged` after losses, although nothing differed.
- **Cause:** (a) An `each` whose commands are all stored gives the same every time, but one of its outputs was taken to vary by
  the graph around it. It was replayed for the other, and stamped both anew, which contradicted what was acknowledged.
  (b) A `live` command that had started again was committed before one of its stores had reported. That cut had an older
  checkpoint of the command, which took the place of the committed one, and the next attempt took acknowledged files back.
- **Fix:** (a) Only a step that can really vary has a stamp. (b) A committed checkpoint is never replaced by an earlier one.
  Seed 5010692 wasn't traced: it had begun to pass with an earlier change.
- **Test:** `seeds_that_once_diverged_pass` (crates/sim/tests/seeds.rs), and `what_is_committed_never_goes_back`.
- **Cost:** None.
