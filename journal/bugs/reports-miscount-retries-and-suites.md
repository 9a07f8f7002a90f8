# reports-miscount-retries-and-suites

Status: fixed
Class: A
Group: 12

- **Found by** a model. A test that passed on a retry counted as failed, if its tool listed each try.
- **Cause.** Each `testcase` counted alone.
- **Fix.** JUnit can't tell a retry from a namesake, so neither is assumed. A failure whose name passes later in its suite leaves `failed`, and is named in `retried`, on the page, in History and in a failure's message. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/reports-miscount-retries-and-suites`, and unit tests in `junit.rs`.
