# one-slot-pool-crawls

Status: fixed
Class: B
Group: 18

- **Found by** the simulator: `offshoot-sim --seed 880259`, in its calm run. It stops after 449,817 simulated seconds as "the run goes round in circles".
- **Cause.** It went round in a circle. The earliest waiting step was taken for a later item of a step that had the slot, since two levels of the recursion have
  one plan and depth. So a later step shared the slot, gave way to the earlier one, and shared it again.
- **Fix.** A holder counts as an earlier item only if it is also earlier in the program.
- **Test.** `an_earlier_step_of_a_recursion_is_not_taken_for_a_later_item`, in `crates/sim/tests/stories/named_pools/slots.rs`.
