# snapshot-deploys-old-run

Status: limit

- **Found by** a model, fixing [restored-queue-deploys-old-run](restored-queue-deploys-old-run.md), of which this is what is
  left.
- **How it showed.** A service without replicas doesn't notice that its whole disk was rolled back to a snapshot, so a group's
  older run can deploy again.
- **Why no fix is possible.** A disk that is rolled back whole is bit for bit what a loss of power leaves, and its runs must then
  carry on by themselves. A list on another local disk would go back with a machine's snapshot, and be missing on the machine that
  restores. What is offered: with `--state s3://` the group's note is in the bucket, also without replicas, and `OFFSHOOT_FENCE`
  rises even across a rollback. See [the rule for restores](../rule-restores.md).
- **Test.** `a_bucket_is_a_witness_of_what_a_disk_that_is_rolled_back_has_lost` and
  `commands_get_a_rising_fence_and_ids_that_outlast_attempts_and_restores` (crates/cli/tests/service/standing.rs) test what is
  offered.
