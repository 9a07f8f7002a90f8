# cut-download-leaves-half-file

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** A killed download left half a file in a hidden folder, which globs and uploads then shipped.
- **Cause:** That folder's name was none of Offshoot's own, and nothing removed it.
- **Fix:** It has a name that globs pass over, and a lock. The next download into that folder removes those that aren't
  locked.
- **Test:** `what_a_killed_download_leaves_is_hidden_from_globs_and_removed_by_the_next`
  (crates/cli/tests/service/downloads.rs).
- **Cost:** One listing for each folder; speed not measured.
