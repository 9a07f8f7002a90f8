# snapshot-repeats-once

Status: limit

- **Found by:** a model, from a gap that the fix of [restored-state-repeats-once](restored-state-repeats-once.md) left.
- **How it shows:** After the whole file system or bucket of a state is rolled back to a snapshot, `resume` starts a `once`
  command that ran after the snapshot again, with no `--again`.
- **Why no fix is possible.** A disk that is rolled back whole is bit for bit what a loss of power leaves, and its runs must then
  carry on by themselves. A list on another local disk would go back with a machine's snapshot, and be missing on the machine that
  restores. What is offered: state in a bucket that isn't rolled back, and `OFFSHOOT_STEP_ID` as an idempotency key. See [the rule
  for restores](../rule-restores.md).
- **Test.** `a_bucket_is_a_witness_of_what_a_disk_that_is_rolled_back_has_lost` and
  `commands_get_a_rising_fence_and_ids_that_outlast_attempts_and_restores` (crates/cli/tests/service/standing.rs) test what is
  offered.
