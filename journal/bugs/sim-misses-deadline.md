# sim-misses-deadline

Status: fixed

Found by a model, with the simulator.

**How it showed.** `--seed 203114883 --size 15` waited past its deadline, with a step that "will get one when its inputs
are about to come".

**Cause.** A want is held while an earlier command's engine is on its way. An optional request counted as that, and has no
deadline.

**Fix.** Only a request that the run can't do without counts.

**Test.** That seed, which failed until this change alone was made.

**Cost.** An engine may be asked for sooner than it is needed.
