# upload-leaves-link-dangling

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A link that leads out of an upload dangles at the service, so a glob with `links_to` misses its files,
  with exit 0.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/upload-leaves-link-dangling`, which is expected to fail.
