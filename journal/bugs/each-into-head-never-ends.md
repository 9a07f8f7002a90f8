# each-into-head-never-ends

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** An `each` of endless `check: false` commands that is piped into a command such as `head` is accepted and
  never ends.
- **Likely cause.** emit/stopping.rs gives `Never` if only `joined.is_stopped` holds, with no lint. (From reading the code.)
- **Tried.** Nothing yet.
- **A fix to try.** Refuse it as with `take`, or let the started reader stop the items. (Not tried.)
- **Test.** `checks/open-bugs/tests/each-into-head-never-ends`, which is expected to fail.
