# page-path-lost-to-pools

Status: open
Part: 1
Summary: The page's critical path leaves out the items that held a pool's slot.

- **Found by** a model.
- **How it showed.** The page's critical path leaves out the items that held a pool's slot.
- **Likely cause.** No event says whose slot an item took, and the holder's `command_finished` may come after the next start.
- **Tried.** Nothing yet.
- **Test.** None yet.
