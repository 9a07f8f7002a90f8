# shared-tar-file-changed

Status: open
Class: C
Group: 15
Summary: Items that only read their `shared` files with `tar c` fail with "file changed as we read it" whenever another item starts or ends on that engine.

- **Found by** a model, testing the language.
- **How it showed.** Items that pack a `shared` file with GNU `tar c` fail with "file changed as we read it" when
  another item starts or ends on that engine.
- **Cause.** Each item has a hard link to the one copy. Making or removing a link moves the file's change time, which
  `tar` compares.
- **Tried.** Nothing was built. A symbolic link would be packed as one. A clone needs XFS or Btrfs, and elsewhere is the
  copy that `shared` is there to save. Using one item's links again for the next moves the time too, by the rename, and
  does nothing when more start. Mounts need a namespace that many engines may not make. The manual now says to use
  `files`.
- **Test.** `checks/open-bugs/tests/shared-tar-file-changed`, which is expected to fail.
- **Cost.** None.
