# unchecked-part-hides-caught-failure

Status: open
Part: 1
Summary: In a `try`, `grep -q` reads the joined logs of a test and of a linter with `check: false`. If the test takes two seconds to fail, the reader counts as passed, and a deployment after it runs, with exit 0. If it fails at once, none does.

- **Found by** a model, comparing generated programs under two timings.
- **How it showed.** In a `try`, `grep -q` reads the joined logs of a test and of a linter with `check: false`. If the test takes
  two seconds to fail, the reader counts as passed, and a deployment after it runs, with exit 0. If it fails at once, none does.
- **Promise.** FAIL-4, LANG-1, B2.
- **Likely cause.** `must_drain` (crates/core/src/execution/command.rs) drops `BREAKS_OFF` if a part of the input is `UNCHECKED`.
- **Test.** `checks/open-bugs/tests/unchecked-part-hides-caught-failure`, which is expected to fail.
