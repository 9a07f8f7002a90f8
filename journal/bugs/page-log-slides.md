# page-log-slides

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A growing log on the page moves on after you scroll up.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
