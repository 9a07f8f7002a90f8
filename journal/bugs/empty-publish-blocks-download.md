# empty-publish-blocks-download

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** If a `publish` or a `write_files(retain:)` gets an empty stream, the service refuses the whole download
  of a run that succeeded, and the run doesn't expire.
- **Likely cause.** `finished_outputs` in crates/service/src/outputs.rs takes `complete && files > 0` to mean that the path
  must exist. That is also true of a rolling sink that showed nothing.
- **Tried.** Nothing yet.
- **A fix to try.** Require the path of a rolling sink only if it has shown a file or a version, which may have no bytes.
- **Test.** `checks/open-bugs/tests/empty-publish-blocks-download`, which is expected to fail.
