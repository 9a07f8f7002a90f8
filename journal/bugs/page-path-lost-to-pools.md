# page-path-lost-to-pools

Status: fixed

- **Found by** a model.
- **How it showed.** The page's critical path leaves out the items that held a pool's slot.
- **Likely cause.** No event says whose slot an item took, and the holder's `command_finished` may come after the next start.
- **Fix.** The page draws no critical path. See [the page and its figures](../rule-page.md).
- **Test.** None: the code is gone.
