# unread-repeatable-output-unchecked

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A `repeatable` build is tested by a step that is only `after:` it. The run fails later, a tool changes,
  and `resume` builds again.
- **Cause.** Only readers compared two attempts, and only as far as they had read.
- **Fix.** The last checkpoint of a finished command is committed before it runs again. The run ends as `diverged` if the new
  attempt ends otherwise.
- **Test.** `checks/cases/unread-repeatable-output-unchecked`, which fails with 0.3.0.
- **Cost.** Not measured.
