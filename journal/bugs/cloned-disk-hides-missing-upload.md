# cloned-disk-hides-missing-upload

Status: fixed
Class: A
Group: 24

- **Found by** a model, testing the fix of [absolute-upload-is-missing](absolute-upload-is-missing.md). It showed with two copies of an ext4 image.
- **Promise:** SVC-9.
- **Cause:** `foreign_path_in` (crates/service/src/archive.rs) guesses that a path is shared from its inode number and time of birth, which a copy of a disk keeps. Where a file system tells no birth, the tops of two mounts are alike too. And a path that is spelt otherwise than it was for `--upload`, as with a `..` or through a link, isn't recognised.
- **Fix.** The path is the same only if it is one inode in one running kernel, or if the sum of all times of change below it agrees, as on a shared mount (`service/src/sameness.rs`). A `..` in the program's path is followed. It costs the submitter one more walk of what it uploads. A path through a link that only the submitter has is the service's, as any other absolute path is.
- **Test.** `checks/cases/cloned-disk-hides-missing-upload`.
