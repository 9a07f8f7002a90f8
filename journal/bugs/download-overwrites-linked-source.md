# download-overwrites-linked-source

Status: fixed

- **Found by** a model, testing the fix for `download-merges-linked-outputs`.
- **How it showed.** A run reads `latest`, a link to `take2`, and writes `take2`. `run` refuses that, but with
  `--upload "$PWD/latest" --download .` the download overwrites the source, with exit 0. `--upload latest` is safe.
- **Promise.** OUT-9, SVC-10.
- **Likely cause.** `Delivery::new` (crates/service/src/download.rs) compares inputs with the paths as they were given, but
  `Packing::add_given` sends a path that is absolute or has `..` under its last name.
- **Fix.** A path in the working directory keeps its place however it is spelt, and a download always follows the links of an input. See [the rule for uploads](../rule-uploads.md).
- **Test.** `a_download_spares_a_source_that_was_uploaded_through_a_link` (crates/cli/tests/service/uploads.rs).
