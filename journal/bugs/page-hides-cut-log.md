# page-hides-cut-log

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** The page's search doesn't say that a log was cut, and finds nothing in what was left out.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
