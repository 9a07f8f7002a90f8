# page-misses-and-invents-flaky-tests

Status: open
Class: A
Group: 14
Summary: History misses flaky tests in runs with over 256 reports, and calls tests flaky that differed only by parameters or items.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-misses-and-invents-flaky-tests`, which is expected to fail.
