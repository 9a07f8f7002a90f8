# took-includes-outage

Status: open
Class: A
Group: 14
Summary: A run's "Took" includes the time for which the service was stopped after the run had ended.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/took-includes-outage`, which is expected to fail.
