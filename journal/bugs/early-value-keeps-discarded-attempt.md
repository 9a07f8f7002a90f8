# early-value-keeps-discarded-attempt

Status: fixed

- **Found by:** a model, from a gap that the fix of [after-keeps-discarded-attempt](after-keeps-discarded-attempt.md) left.
  A model worked on the fix.
- **How it showed:** A test is `after:` `deploy.stdout | lines() | first()`. After a loss the deployment ran again on a new
  build and printed the same line, and the test kept its pass. So did an item of an `each` over that output.
- **Cause:** Only the end of a stream had its attempt's stamp, so any earlier place was known by its bytes alone.
- **Fix:** Every position of a nondeterministic stream has the stamp of the data before it (`checkpoints/marks.rs`). A
  command marks all that it gives, a built-in passes on what it has read, and an `each` with commands takes a new stamp
  whenever it takes an item back. An item's key has the stamp at which it was cut. Settled data must replay with the very
  same stamps, or acknowledged work would look out of date, so the places where the stamp changes are kept in checkpoints.
- **Weighed:** Putting the stamp in the digest changes every buffer, page and parcel. A fresh stamp for every run of every
  step needs no passing on, but contradicts what was acknowledged on settled data. Fresh stamps for an `each` with no
  commands made a won race restart the commands behind it, which the simulator found.
- **Test:** `so_is_what_waits_only_for_the_start_of_its_output` and `so_is_an_item_that_was_cut_from_its_output`
  (crates/sim/tests/stories/following.rs). The simulator's `--followers` now makes both kinds, and failed 6 of 2,000 seeds
  before the fix.
- **Cost:** Items that were cut from an attempt run again with it, even if they are equal. A `repeatable` command with
  `duplicate` keeps its output back if its input could differ. Stored positions and checkpoints have new variants. Each
  retry of an item that had already printed adds 16 bytes to the later checkpoints behind it, for the rest of the run.
  Speed not measured.
