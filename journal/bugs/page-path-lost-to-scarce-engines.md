# page-path-lost-to-scarce-engines

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** When engines are scarce, the page's critical path has only the last step.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
