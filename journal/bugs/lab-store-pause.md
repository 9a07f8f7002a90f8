# lab-store-pause

Status: open
Part: 2
Summary: `checks/history lab --seed 418300000` broke three of its claims (journal/promise-check.md).

- **Found by** a model.
- **How it showed.** `checks/history lab --seed 418300000` broke three of its claims (journal/promise-check.md).
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
