# download-reverts-sources

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** `--upload src --download .` put stale uploaded inputs over the submitter's files.
- **Cause:** A download packed the whole folder that a `write_files` named.
- **Fix:** It packs only paths that the ledger lists as written, below a finished output and not below an unfinished one.
  Runs of the first release have no list and no upload, so their folders are still walked. Those of the second listed no
  folders, so their empty ones are all sent.
- **Test:** `a_download_leaves_the_upload_out_of_a_folder_that_the_run_also_wrote_in`
  (crates/cli/tests/service/downloads.rs).
- **Cost:** The list is held in memory for each download; speed not measured.
