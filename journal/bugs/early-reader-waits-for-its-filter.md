# early-reader-waits-for-its-filter

Status: fixed
Part: 2
Summary: After a loss, the readers of a build on one named pool ran one at a time, 15 s apart, beside 75 idle engines.

Found by a model, in [a run at full size](../where-the-time-goes.md).

**Cause.** A `filter` that had gone back waited for its reader to say where it starts. The reader got no slot until the filter gave
something. Only the relief of a pool that stands still let one in.

**Fix.** A stream that is wanted whole counts as awaited.

**Test.** `a_step_that_went_back_starts_again_for_a_reader_that_has_no_slot` took 54 s of simulated time before.
