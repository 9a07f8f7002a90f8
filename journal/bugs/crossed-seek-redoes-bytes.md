# crossed-seek-redoes-bytes

Status: fixed

Found by a model, with the simulator (seed 311241041).

**How it showed.** With no fault, part of a stream was made and sent twice.

**Cause.** A consumer's seek crossed its parent's word to fetch from the producer's engine instead. The parent served the old
seek, and so took the stream from that engine again, from its start.

**Fix.** A seek is ignored once its consumer has been sent elsewhere.

**Test.** `a_seek_that_crosses_the_word_to_go_elsewhere_takes_nothing_again`, in `crates/sim/tests/stories/remaking.rs`.

**Cost.** None known.
