# lost-home-blocks-group

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A group's run waits for an approval as its service moves to replicas, and that machine is then lost. A cancel is confirmed, but the run stays `running`, and no later run of its group starts, even with `--supersede`.
- **Fix.** A move is refused while any run is open. See [the rule for restores](../rule-restores.md).
- **Test.** `a_move_waits_for_an_approval_and_ends_the_turn_of_a_groups_failed_run` (crates/cli/tests/service/moving.rs).
