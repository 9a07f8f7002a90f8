# moved-step-evicted-for-ever

Status: fixed

Found by a model, with the simulator.

**How it showed.** In `--seed 311206006 --size 6`, after a `hand-off` had added a level that the capacity had no room for, a
step and its producer took each other's place for ever.

**Cause.** The step below the moved one was given back each time, before it had waited long enough for the move to be undone.

**Fix.** When a stuck engine below an optional one has to go, the optional one goes.

**Test.** `a_moved_step_that_has_no_room_for_its_children_returns`, in `crates/sim/tests/scarcity.rs`.

**Cost.** More work may be redone at such a moment; speed not measured.
