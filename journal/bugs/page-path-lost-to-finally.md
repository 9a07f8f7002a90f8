# page-path-lost-to-finally

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The page's critical path of a run with `finally` has only that.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
