# absolute-link-reads-past-upload

Status: fixed

- **Found by** an independent tester of the clients and connectors.
- **How it showed.** An uploaded tree has a link to one of its own files by an absolute path, and the service is on the same machine. The user edits the tree while the run is queued. The run reads the edit through the link and the upload for the rest, with exit 0.
- **Promise.** SVC-9: the run starts in a folder of its own that holds the upload. SRC-1: a file has one version in a run, under any spelling.
- **Likely cause.** `Packing::append_to` (crates/service/src/archive.rs) sends the target as it is, and `check_links` (crates/state/src/uploaded.rs) minds only a link that dangles. A `write` through such a link changes the submitter's tree too. `keep` makes such links relative. 0.3.0 has it too.
- **Fix.** Such a link becomes relative, and one that leaves the upload is never followed. See [the rule for uploads](../rule-uploads.md).
- **Test.** `an_absolute_link_into_the_upload_becomes_relative` (crates/cli/tests/service/uploads.rs).
