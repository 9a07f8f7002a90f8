# absolute-upload-is-missing

Status: fixed
Class: A
Group: 24

- **Found by** a model, fixing `upload-from-above-is-missing`.
- **How it showed:** With `submit from=$PWD/patches --upload $PWD/patches`, the program's path meant the service's own file. If the service had nothing there, a source with `optional: true` succeeded without the files.
- **Cause:** The archive didn't say where the submitter had what it holds.
- **Fix:** A global comment has each given thing's absolute path and [marks](cloned-disk-hides-missing-upload.md). If the service finds another or none there as it unpacks, a source or a sink below that path fails by name. On the same machine, or a shared mount, the path goes on working. A path that is spelt through a link which `--upload` wasn't given still names the service's file.
- **Test:** `an_uploads_absolute_path_fails_unless_the_service_has_the_same_file_there` (crates/cli/tests/service/uploads.rs).
