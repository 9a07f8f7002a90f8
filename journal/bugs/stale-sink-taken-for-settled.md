# stale-sink-taken-for-settled

Status: fixed

Found by a model, with the simulator (seed 700079049).

**How it showed.** An `append` was acknowledged up to the end of an item of a discarded attempt. When the true data came, it
contradicted that, and the run ended as `diverged`, for good.

**Cause.** A stream that comes from another engine starts where its hindmost reader is, and that reader agrees with it until
the producer says otherwise. The replay of a settled output is such a stream, except on the root, and all of it counts as
settled. So a reader that started from an old checkpoint was told at once that it had read settled data, and its commit could
beat the root's check of its position.

**Fix.** The replay starts in the middle only for a reader that has been checked already. Otherwise it starts at the beginning,
and the reader is checked against the data.

**Test.** `what_a_sink_staged_of_a_lost_attempt_is_not_taken_for_the_settled_one`, in
`crates/sim/tests/stories/discarded.rs`. The same story on real processes, with 30 MB and with 400 MB, ended well before the
fix too.

**Cost.** A reader that starts again in the middle of a settled output, away from the root, has the part before that sent
again. Speed not measured.
