# caught-reader-waits-for-sound-stdin

Status: open
Part: 2
Summary: In a `try`, `head` waits for the end of `stdin()` if a `let` has joined that with the value of an earlier `try`, although nothing can fail any more. It ended in 0.3.0. Put `take` before the command.

- **Found by** a model, testing the fix of caught-reader-misses-late-failure.
- **How it showed.** In a `try`, `head` waits for the end of `stdin()` if a `let` has joined that with the value of an earlier
  `try`, although nothing can fail any more. It ended in 0.3.0. Put `take` before the command.
- **Promise.** LANG-2.
- **Likely cause.** `of_outputs` (crates/core/src/plan/risks.rs) gives `BREAKS_OFF` to every output of a scope that holds a join
  and anything `STILLBORN`, even a block whose failure was caught before.
- **Test.** `checks/open-bugs/tests/caught-reader-waits-for-sound-stdin`, which is expected to fail.
