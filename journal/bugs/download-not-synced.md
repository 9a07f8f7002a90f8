# download-not-synced

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** After a download and a power loss, the old file was gone and the new one empty.
- **Cause:** Nothing was synced.
- **Fix:** Each file is synced before its rename, and the folders before the exit.
- **Test:** `a_download_syncs_each_file_before_its_name_and_then_its_folder` (crates/cli/tests/service/downloads.rs).
- **Cost:** One sync for each file and folder; speed not measured.
