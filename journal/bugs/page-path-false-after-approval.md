# page-path-false-after-approval

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** After an approval, the page's critical path has the wrong steps, and says that the root was cancelled.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
