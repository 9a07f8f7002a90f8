# page-path-false-after-approval

Status: fixed

- **Found by** a model.
- **How it showed.** After an approval, the page's critical path has the wrong steps, and says that the root was cancelled.
- **Likely cause.** An approval has no events, and a root that gives up its place ends as `cancelled`.
- **Fix.** The page draws no critical path. See [the page and its figures](../rule-page.md).
- **Test.** None: the code is gone.
