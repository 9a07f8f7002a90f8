# safe-arithmetic-outlasts-head

Status: fixed

- **Found by** a model, on real processes.
- **How it showed.** `head` no longer stopped an endless input behind `filter(n => n % 2 == 0)`, `n > -1` or `a + "," + b`.
  No release had it.
- **Cause.** All arithmetic counted as able to fail.
- **Fix.** Division by a positive literal, operators on literals alone and sums with a literal text or list don't.
  `Expr::can_reject` says so. `Expr::can_fail` keeps its answers, since the graphs of stored runs are laid out by them. `n +
  1` can overflow, and still counts.
- **Test.** `contract::timing::a_command_still_stops_an_endless_input_that_cannot_fail`, in `crates/cli/tests/runs`.
