# forgotten-run-escapes-supersede

Status: fixed
Class: B
Group: 7

- **Found by** a model.
- **How it showed.** A later run with `--supersede` waited for good for a forgotten one.
- **Cause.** It only asked the old root for its status.
- **Fix.** It sends a cancel, and fences a root that it can't reach.
- **Test.** `checks/cases/forgotten-run-escapes-supersede`.
