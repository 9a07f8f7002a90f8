# linked-items-revive-for-ever

Status: fixed

Found by a model, with the simulator (seeds 311226070 and 700017052).

**How it showed.** With a spool smaller than their results, linked items were made again in turn for ever.

**Cause.** Once a full spool had dropped a result, it was never kept for its followers again. Making it anew joins all later
items anew, so the follower began its gathering again, and the result had gone by before the follower came back to it.

**Fix.** A result is kept again from the moment that a follower comes to it. If it doesn't fit, that is an overflow like any
other.

**Test.** `linked_items_whose_results_overflow_the_spool_do_not_revive_one_another_for_ever`, in
`crates/sim/tests/scarcity.rs`. It has the two seeds, which may drift: three written programs didn't show the loop.

**Cost.** None known.
