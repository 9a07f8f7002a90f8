# moved-run-cancel-skips-finally

Status: fixed

- **Found by:** a model.
- **How it showed:** A run that waits for an approval is moved to replicas, and so stays with its data folder's replica. If
  its cancel reaches another replica, that one winds it up without its folder, and `finally` is lost.
- **Fix.** A move is refused while any run is open. See [the rule for restores](../rule-restores.md).
- **Test.** `a_move_waits_for_an_approval_and_ends_the_turn_of_a_groups_failed_run` (crates/cli/tests/service/moving.rs).
