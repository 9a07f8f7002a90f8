# download-refuses-link-beside-tree

Status: open
Part: 3

- **Found by** a model, testing the service's clients.
- **How it showed.** A program has `write_files("o")` and `write("o/logs/b")`, and the submitter's `o/logs` is a link to a
  folder. `run` succeeds, but `submit --download .` fails, though it is to follow links as far as each output's own folder.
- **Promise.** SVC-10.
- **Likely cause.** `Delivery::deliver` (crates/service/src/download.rs) takes every entry below a tree for a part of that
  tree, since the archive does not say where other outputs start.
- **Test.** `checks/open-bugs/tests/download-refuses-link-beside-tree`, which is expected to fail.
