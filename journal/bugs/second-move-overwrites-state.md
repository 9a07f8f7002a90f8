# second-move-overwrites-state

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A queue is moved to replicas, and a moved run goes on. PostgreSQL is lost, or restored to before the
  move. The operator restores the data folder's backup, and moves it again. The result: the output goes from 5 acknowledged
  bytes to 0. The run then ends `succeeded`, and its download is empty, with HTTP 200. An unfinished run lost its `once`
  command's output, and asked for `--again`.
- **Fix.** A move copies no state, and a moved run can't be resumed at the replicas. See [the rule for
  restores](../rule-restores.md).
- **Test.** `a_move_keeps_outputs_and_logs_and_makes_no_second_state` (crates/cli/tests/service/moving.rs).
