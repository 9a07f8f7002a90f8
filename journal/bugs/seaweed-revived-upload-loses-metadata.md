# seaweed-revived-upload-loses-metadata

Status: fixed

- **Found by:** a model, aborting uploads under runs on SeaweedFS.
- **How it showed:** A run exited with 0, and two of its objects had no mode, time or content type.
- **Cause:** A part that is on its way as its upload is aborted brings the upload back, with no metadata. Counting the parts
  doesn't show that if there is only one.
- **Fix:** The root already looks at each object that it has completed. If one on SeaweedFS has no metadata, the run fails, and
  `resume` writes it again. That alone failed `uploads_that_the_store_has_lost_are_made_again` under load. Such an upload isn't listed, so on
  SeaweedFS a sink now lists its uploads once for each batch, before its state names them, and makes a missing one again.
- **Test:** `an_upload_that_seaweed_has_revived_is_made_again` and `an_object_whose_metadata_seaweed_has_dropped_fails_the_run_and_is_written_again` (crates/cli/tests/runs/transfers/staging.rs).
