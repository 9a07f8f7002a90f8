# absolute-upload-is-missing

Status: open
Class: A
Group: 24
Summary: With `submit from=$PWD/patches --upload $PWD/patches`, the program's absolute path means the service's own file, and not the upload. If the service has nothing there, a source with `optional: true` or under a `try` succeeds without the files. Give the program relative paths.

- **Found by** a model, fixing `upload-from-above-is-missing`.
- **Promise:** SVC-9.
- **Cause:** The archive doesn't say where the submitter had what it holds, so `Enclosure` (crates/state/src/enclosure.rs) can't tell such a path from one that is meant for the service.
- **Tried:** Nothing yet.
- **A fix to try:** Send the real path of each given thing as a remark, and fail a source or a sink below one by name.
- **Test:** `checks/open-bugs/tests/absolute-upload-is-missing`, which is expected to fail.
