# events-lack-their-end

Status: fixed
Class: A
Group: 12

- **Found by** a model. A root that was killed just after it had saved its ending left a succeeded run's events without `run_finished`.
- **Cause.** Only the root wrote that event.
- **Fix.** The service adds it, with the recorded totals, before it makes the end known. So does `resume` of a run that has succeeded. See [whole-or-absent](../whole-or-absent.md).
- **Test.** `checks/cases/events-lack-their-end`, and a unit test in `reporting/closing.rs`.
