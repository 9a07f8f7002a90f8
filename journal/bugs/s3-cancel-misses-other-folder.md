# s3-cancel-misses-other-folder

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** `cancel s3://...` from another folder said that the run wasn't running, and exited with 0.
- **Cause:** A missing local folder was taken for an ended run.
- **Fix:** The local folder notes the run's id and its root's number, and `cancel` fails unless those are the store's
  latest. Fencing from afar was not chosen: it would run `finally("cancelled")` after a success that it can't see.
- **Test:** `a_local_folder_speaks_only_for_the_root_that_began_in_it` (crates/cli/tests/service/standbys.rs).
- **Cost:** It still can't stop the run from there.
