# undone-move-drops-outputs

Status: fixed

- **Found by** an independent tester of the operator's tools.
- **How it showed.** A failed run moves to replicas, and succeeds there. The operator goes back by putting the earlier `queue.db` in its place. `submit --resume --download` then exits with 0, but lacks the outputs and `stdout` that came after the move.
- **Fix.** A move copies no state, and a moved run can't be resumed at the replicas. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_move_keeps_outputs_and_logs_and_makes_no_second_state` (crates/cli/tests/service/moving.rs).
