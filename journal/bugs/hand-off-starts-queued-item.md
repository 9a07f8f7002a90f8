# hand-off-starts-queued-item

Status: fixed

Found by a model, testing the operator's tools.

**How it showed.** `offshoot hand-off` of a step in a pool's item also moves that of the item that is queued behind it,
which then starts: two commands run at once with `width`, `size` and `slots` of 1.

**Cause.** Every scope of the name was moved, and the new engine knew nothing of the lane.

**Fix.** Scopes in queued items and in understudies stay.

**Test.** `the_step_of_a_queued_item_stays_where_it_is`, in `crates/cli/tests/runs/faults/inner_moves.rs`.

**Cost.** None known; speed not measured.
