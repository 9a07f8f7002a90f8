# moved-run-download-stale

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** Plain use. A run that had begun is moved to replicas, finishes another output, and then waits for an
  approval. The result: only what was finished at the move, even from the replica that has the folder.
- **Fix.** A move is refused while any run is open. See [the rule for restores](../rule-restores.md).
- **Test.** `a_move_waits_for_an_approval_and_ends_the_turn_of_a_groups_failed_run` (crates/cli/tests/service/moving.rs).
