# unchecked-part-hides-caught-failure

Status: fixed

- **How it showed.** In a `try`, `grep -q` reads the joined logs of a test and of a linter with `check: false`. If the test takes
  two seconds to fail, the reader counts as passed, and a deployment after it runs, with exit 0. If it fails at once, none does.
- **Fix.** [A command has succeeded only when all that it was given has](../rule-gates.md). No part of a join excuses another.
- **Test.** `a_reader_that_has_exited_waits_for_every_fallible_step_before_it`, in `crates/cli/tests/runs/meanings/wholes.rs`.
