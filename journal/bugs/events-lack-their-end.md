# events-lack-their-end

Status: open
Class: A
Group: 12
Summary: After a power loss, a succeeded run's events don't end with `run_finished`.

- **Found by** a model.
- **How it showed.** After a power loss, a succeeded run's events don't end with `run_finished`.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/events-lack-their-end`, which is expected to fail.
