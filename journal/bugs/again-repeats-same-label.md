# again-repeats-same-label

Status: fixed

- **Found by** a model.
- **How it showed.** Two items have one label. The `once` command of one fails before it acts, which stops the other's after
  it has paid. The message names one failure, and the `--again` that it gives pays twice.
- **Cause.** `--again` went by the name alone.
- **Fix.** Unfinished `once` commands that share a name are known as `NAME@1`, `NAME@2` and so on. The shared name lets none
  start, and the refusal lists them.
- **Test.** `once_commands_that_share_a_name_are_let_run_again_one_by_one` (crates/cli/tests/runs/faults/again.rs).
- **Cost.** One more `resume`, to learn those names.
