# replaced-value-taken-for-settled

Status: fixed

Found by a model, with the simulator (seed 744310146 at size 15).

**How it showed.** A sink was acknowledged with what a discarded attempt at a command had given, while other outputs had the
attempt that counts. The seed showed only the hang that followed.

**Cause.** A finished step was taken to have read settled data if its stream was settled as far as it had read. But a small
value from another engine replaces the old one, and is settled, at once, and its readers are checked a moment later. If two
values came in one turn, the first had the group committed in that moment.

**Fix.** The step must have ended at the stream's present end, by digest and stamp.

**Test.** `what_a_finished_step_made_of_an_old_value_is_not_acknowledged_when_the_new_one_is_settled`, in
`crates/sim/tests/stories/discarded.rs`. It gave wrong bytes
without the fix. It hasn't been shown on real processes.

**Cost.** None.
