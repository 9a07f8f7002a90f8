# old-cut-undoes-settling

Status: fixed

Found by a model, with the simulator, on a written program.

**How it showed.** A command that was settled ran again, after an output that came from it had been acknowledged. The outputs
then rested on two attempts, and the run hung.

**Cause.** A scope keeps the cuts that it has reported, also those of an attempt that has been replaced. When it was started
again for one output, the search fell back on such a cut. Its outputs counted as settled, since only their lengths were
compared with the settled data. Committing it replaced the settled command's checkpoint.

**Fix.** A commit drops the cuts in which one of its steps ended otherwise. And a producer's position counts as settled only
if it has the stream's own stamp, as a finished reader's does since
[replaced-value-taken-for-settled](replaced-value-taken-for-settled.md).

**Test.** `a_cut_of_an_earlier_attempt_does_not_undo_a_settled_command`, in `crates/sim/tests/seeds.rs`. It is one seed of that
program, which may drift. It hasn't been shown on real processes.

**Cost.** None.
