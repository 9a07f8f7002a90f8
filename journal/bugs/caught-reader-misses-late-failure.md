# caught-reader-misses-late-failure

Status: fixed

- **Found by:** a model, testing `try` with readers that stop early.
- **How it showed:** In a `try`, a command reads the start of two joined files, of which the second is missing. If the `concat`
  has a `let` or an `on`, the command counts as passed: a `once` command deploys, and the output differs, with exit 0.
- **Cause:** A join moves the failed start of one input into the middle of its output. `of_outputs`
  (crates/core/src/plan/risks.rs) knew that only of a join in the reader's own graph.
- **Fix:** A graph's contents say whether it holds a join, at any depth. That also covers a link's `data` outside a `try`, except
  for the form in joined-link-hides-behind-command.md.
- **Test:** `a_command_that_exits_early_does_not_miss_a_later_part_that_cannot_begin` (crates/cli/tests/runs/meanings/sources.rs).
- **Cost:** Such a command's result waits for the end of its input, even if the join is behind another output of that scope.
