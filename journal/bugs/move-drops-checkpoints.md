# move-drops-checkpoints

Status: fixed

- **Found by:** a model.
- **How it showed:** Moving a queue to replicas leaves commands' saved checkpoints behind, so a long command starts again from
  nothing.
- **Fix.** A move is refused while any run is open. See [the rule for restores](../rule-restores.md).
- **Test.** `the_queue_of_0_2_0_moves_whole_although_the_first_try_is_cut_short` (crates/cli/tests/service/moving.rs).
