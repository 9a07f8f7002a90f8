# page-path-lost-to-pools

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** The page's critical path leaves out the items that held a pool's slot.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
