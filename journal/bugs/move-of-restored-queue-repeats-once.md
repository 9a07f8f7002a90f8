# move-of-restored-queue-repeats-once

Status: fixed

- **Found by:** a model.
- **How it showed:** A run that is queued in a restored data folder starts its `once` command only with `--again`. If that
  folder is moved to replicas, the command runs a second time unasked.
- **Fix.** A move is refused while any run is open. See [the rule for restores](../rule-restores.md).
- **Test.** `the_queue_of_0_2_0_moves_whole_although_the_first_try_is_cut_short` (crates/cli/tests/service/moving.rs).
