# named-pool-relieves-wrong-user

Status: fixed

Found by a model, with the simulator.

**How it showed.** `--seed 42715 --followers` stood still for over a minute with no fault. The step that all others waited
for had no slot.

**Cause.** A named pool that stands still lets one more user in at a time. It chose by item numbers, which put every step
outside an `each` before any inside one.

**Fix.** It chooses the earliest in the program.

**Test.** `the_earliest_user_of_a_named_pool_that_stands_still_is_relieved_first`, in `crates/sim/tests/scarcity.rs`.

**Cost.** None known; speed not measured.
