# page-empty-download

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** The page gives an empty archive for a run whose only output is `stdout`.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
