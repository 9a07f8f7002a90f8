# failed-move-strands-service

Status: fixed

- **Found by** a model.
- **How it showed.** One ended run whose output can't be packed stops the move to replicas at every start. The data folder is
  already marked as moved, so the service no longer starts without `--database` either.
- **Fix.** The data folder is marked as moved last. See [the rule for restores](../rule-restores.md).
- **Test.** `the_queue_of_0_2_0_moves_whole_although_the_first_try_is_cut_short` (crates/cli/tests/service/moving.rs).
