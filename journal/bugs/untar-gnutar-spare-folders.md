# untar-gnutar-spare-folders

Status: open

- **Found by** a model, as what remains after the fix of [untar-bsdtar-folders](untar-bsdtar-folders.md).
- **How it shows.** From an archive of `bsdtar --format=gnutar`, `untar` gives items for folders that aren't empty.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
