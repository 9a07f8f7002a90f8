# untar-hoards-parent-folders

Status: fixed

- **Found by:** a model, testing the fix of [untar-loses-folder-times](untar-loses-folder-times.md). No release had it.
- **How it showed:** An archive in the usual order, with 140,000 folders that hold only folders, ended as `over_limit` at 64 MiB.
- **Cause:** `untar` remembered each folder until a file came directly in it.
- **Fix:** Past 512 such folders, a file frees all the open folders above it.
- **Test:** `folders_that_hold_only_folders_are_forgotten` (crates/cli/tests/runs/meanings/archives.rs).
- **Cost:** Not measured. Empty folders still count towards the limit, since their files may yet come.
