# moved-data-strands-staging

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** After a data folder was moved, a resume said that what it had staged was changed or removed, though that
  had moved along.
- **Cause:** The first staging area lies beside the state folder, and the journal has its old path.
- **Fix:** A sink also looks where that area would be for the state folder as it is now.
- **Test:** `what_is_staged_beside_a_state_folder_is_found_after_both_have_moved` (crates/storage/tests/local/copies.rs).
- **Cost:** One more look-up for each sink. Speed not measured.
