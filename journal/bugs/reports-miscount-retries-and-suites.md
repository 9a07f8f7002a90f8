# reports-miscount-retries-and-suites

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A test that passed on a retry counts as failed, if its tool lists each try. An error of a whole suite
  doesn't count at all.
- **Likely cause.** crates/commands/src/attempt/reports/junit.rs:115 counts each `testcase` alone. Line 63 notes a suite's
  error on a case that is never added.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** count a suite's error under its name. Two tests may share a name, so take a later pass as a retry only if
  the command succeeded. Or narrow the manual's sentence to `flakyFailure`.
- **Test.** `checks/open-bugs/tests/reports-miscount-retries-and-suites`, which is expected to fail.
