# page-path-false-after-approval

Status: open
Part: 1
Summary: After an approval, the page's critical path has the wrong steps, and says that the root was cancelled.

- **Found by** a model.
- **How it showed.** After an approval, the page's critical path has the wrong steps, and says that the root was cancelled.
- **Likely cause.** An approval has no events, and a root that gives up its place ends as `cancelled`.
- **Tried.** Nothing yet.
- **Test.** None yet.
