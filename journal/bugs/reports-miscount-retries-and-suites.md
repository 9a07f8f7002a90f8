# reports-miscount-retries-and-suites

Status: open
Class: A
Group: 12
Summary: A test that passed on a retry counts as failed, if its tool lists each try. An error of a whole suite doesn't count at all.

- **Found by** a model.
- **How it showed.** A test that passed on a retry counts as failed, if its tool lists each try.
- **Likely cause.** crates/commands/src/attempt/reports/junit.rs counts each `testcase` alone. A whole suite's error now counts.
- **A fix to try.** Two tests may share a name, so take a later pass as a retry only if the command succeeded.
- **Mind.** behind `|| true`, that would hide a failed test whose namesake passed.
- **Test.** `checks/open-bugs/tests/reports-miscount-retries-and-suites`, which is expected to fail.
