# item-gives-way-to-later-step

Status: fixed

Found by a model, with the simulator.

**How it showed.** In `--seed 311216576`, with no fault, a command on a named pool was stopped and started again.

**Cause.** While it waited for its input, its slot was taken for an earlier item. By item numbers, a later step outside the
`each` counted as one.

**Fix.** The users of a named pool are compared by their places in the program.

**Test.** `an_item_does_not_give_way_to_a_later_step_of_its_named_pool`, in `crates/sim/tests/scarcity.rs`.

**Cost.** None known; speed not measured.
