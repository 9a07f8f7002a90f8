# glob-misses-absolute-upload

Status: fixed
Class: A
Group: 24

- **Found by** a model, testing the fix of [absolute-upload-is-missing](absolute-upload-is-missing.md).
- **How it showed:** `read_files("/data/*", optional: true)` succeeded with nothing, at a service with another `/data`, after `--upload /data/a`. So it did after `--upload /data`, if that was the top of a mount at both.
- **Cause:** Only a glob's fixed folders were checked, and those may be above what was given. And the top of every file system of a kind has the same inode number.
- **Fix:** A glob fails if it could take or enter such a path. The time of birth is compared too, where both systems tell it. [cloned-disk-hides-missing-upload](cloned-disk-hides-missing-upload.md) is what that leaves.
- **Test:** `a_glob_from_above_fails_only_if_it_reaches_an_uploads_absolute_path` (crates/cli/tests/service/uploads.rs), and `checks/cases/glob-misses-absolute-upload` for the mounts.
