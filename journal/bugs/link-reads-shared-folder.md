# link-reads-shared-folder

Status: open

- **Found by** a model, as what remains after the fix of [default-link-reads-outside](default-link-reads-outside.md).
- **How it shows.** A link in a tree that `read_files` reads gives a file of mode 644 that is protected only by a folder which also holds the tree.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
