# upgrade-breaks-rerun-upload

Status: fixed

- **Found by:** a model.
- **How it showed:** After an upgrade, no run of 0.2.0 that has an upload can be run again, though the service still holds that
  upload.
- **Cause:** A new run's parts are named after its team, and that release named them by their hashes alone.
- **Fix:** A rerun first copies them to the new names.
- **Test:** `a_part_that_is_named_by_its_hash_alone_serves_a_new_run_only_through_a_run_of_that_time`
  (crates/service/src/queue/uploads.rs).
- **Cost:** Such an upload is stored twice until the earlier run expires.
