# s3-old-success-hides-new-run

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** With a state URL that was used again, `resume` and `status` gave an earlier run's success.
- **Cause:** The local ending was believed without a look at the store.
- **Fix:** It counts only for [the last root](s3-cancel-misses-other-folder.md) of the run that is there.
- **Test:** `a_local_folder_speaks_only_for_the_root_that_began_in_it` (crates/cli/tests/service/standbys.rs).
- **Cost:** Both read the record once more.
