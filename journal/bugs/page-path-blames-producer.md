# page-path-blames-producer

Status: open
Class: A
Group: 14
Summary: The critical path gives a slow reader's time to its producer, which was only blocked on its output.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-path-blames-producer`, which is expected to fail.
