# moved-run-cannot-be-rerun

Status: fixed
Class: C
Group: 7

- **Found by** a model.
- **How it showed.** A moved run that had succeeded with an upload couldn't be rerun.
- **Cause.** Only the parts of resumable runs were copied.
- **Fix.** Those that each submission names are.
- **Test.** `checks/cases/moved-run-cannot-be-rerun`.
