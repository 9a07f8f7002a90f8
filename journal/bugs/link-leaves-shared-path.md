# link-leaves-shared-path

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A link in a `--shared-path` lets `write` reach a folder outside it. Seen once.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
