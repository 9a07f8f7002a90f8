# flaky-pass-guessed-from-counts

Status: fixed
Class: A
Group: 12

- **Found by** a model. History said that a test had passed, and was flaky, if another run had as many tests and didn't name it.
- **Cause.** Events named only failures, so a pass was guessed from counts.
- **Fix.** `tests` has a `roster`, a digest of the names that ran. A pass is known only from an equal one. Runs of 0.5.0 have none, so they show no flaky test. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/flaky-pass-guessed-from-counts`, and unit tests in `junit.rs` and `tallies/steps.rs`.
