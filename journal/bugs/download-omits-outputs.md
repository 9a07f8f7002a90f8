# download-omits-outputs

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A download lacked an output whose name isn't UTF-8, and folders that look like Offshoot's own.
- **Cause:** Outputs were found by their names for display, and went through the upload's filter.
- **Fix:** See [download-reverts-sources](download-reverts-sources.md). Paths are now exact bytes.
- **Test:** `a_download_has_outputs_with_odd_names` (crates/cli/tests/service/downloads.rs).
- **Cost:** None; speed not measured.
