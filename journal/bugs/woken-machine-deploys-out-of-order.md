# woken-machine-deploys-out-of-order

Status: limit

- **Found by** a model.
- **How it showed.** The machine of a deployment is paused, and a newer run of its group supersedes it and deploys. When the
  machine wakes, the old command acts before its guard stops it.
- **Why no fix is possible.** The processes of a machine wake in any order, so nothing can be sure to run before the command does.
  What is offered: `OFFSHOOT_FENCE`, with which the target refuses an older run. See [the rule for restores](../rule-restores.md).
- **Test.** `commands_get_a_rising_fence_and_ids_that_outlast_attempts_and_restores` (crates/cli/tests/service/standing.rs) tests
  what is offered.
