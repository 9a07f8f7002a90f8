# any-unwrap-opens-gate

Status: fixed

- **How it showed.** An `after` on the results of caught tests is refused, unless a lambda on the way has an `unwrap` of anything,
  such as a name from a map. A `once` command then deploys after the tests have failed, with exit 0.
- **Fix.** [A command has succeeded only when all that it was given has](../rule-gates.md). Only `unwrap(t.part)` itself counts.
- **Test.** `only_unwrap_of_the_part_itself_clears_a_try`, in `crates/cli/tests/runs/meanings/wholes.rs`.
