# cloned-disk-hides-missing-upload

Status: open
Class: A
Group: 24
Summary: If the submitter's machine and the service's come from one disk image, the absolute path of an uploaded folder that was in the image means the service's copy. A source with `optional: true` then succeeds without the uploaded files. Name uploads by relative paths.

- **Found by** a model, testing the fix of [absolute-upload-is-missing](absolute-upload-is-missing.md). It showed with two copies of an ext4 image.
- **Promise:** SVC-9.
- **Cause:** `foreign_path_in` (crates/service/src/archive.rs) guesses that a path is shared from its inode number and time of birth, which a copy of a disk keeps. Where a file system tells no birth, the tops of two mounts are alike too. And a path that is spelt otherwise than it was for `--upload`, as with a `..` or through a link, isn't recognised.
- **A fix to try:** Guess nothing. Have an upload's absolute path fail unless it is below a `--shared-path`, or the submitter has the service's boot id and mount namespace.
- **Test:** `checks/open-bugs/tests/cloned-disk-hides-missing-upload`, which is expected to fail.
