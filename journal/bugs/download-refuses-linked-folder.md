# download-refuses-linked-folder

Status: fixed

- **Found by:** a model, testing by following up leads. A model worked on the fix.
- **How it showed:** A download failed if the output's folder was a link, though `run` writes through it.
- **Cause:** The whole archive was held to the rule for paths inside one `write_files`.
- **Fix:** Each output is a tree of its own, reached through the submitter's links, but never through one that the download
  itself made.
- **Test:** `a_download_goes_through_the_submitters_link_to_an_outputs_folder` (crates/cli/tests/service/downloads.rs).
- **Cost:** None; speed not measured.
