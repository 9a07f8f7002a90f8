# waiting-outputs-pass-memory

Status: fixed

- **Found by** a model.
- **How it showed.** Many small `write_files` wait for the command that lists their items. That is far fewer than the
  documented limit on waiting outputs, but the root passes `--memory`.
- **Cause.** a waiting sink is charged 1,536 bytes (crates/core/src/execution/each/joining.rs:15,207), and the
  measured peak is 5 to 7 KiB for each. They are all committed at once, and `commit` decodes every state, clones it twice,
  and holds a `Sink` with its publisher for each until the end, besides the journal's entry
  (crates/sinks/src/commit.rs:21-63). None of that is counted or bounded.
- **Elsewhere.** an `each` with `after` whose items are quick commands that each save their files. Its outputs all wait for
  the last item, and 7,000 of them take 114 to 118 MiB of 64.
- **Fix.** A waiting output takes half as much, and is charged what it was measured to take. That leaves
  [`fewer-outputs-may-wait`](fewer-outputs-may-wait.md). See [the design](../true-costs.md).
- **Test.** `thousands_of_outputs_wait_for_a_command_within_the_limit` and
  `too_many_outputs_that_wait_for_a_command_end_the_run_within_the_limit`.
