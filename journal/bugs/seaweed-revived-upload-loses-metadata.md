# seaweed-revived-upload-loses-metadata

Status: fixed

- **Found by:** a model, aborting uploads under runs on SeaweedFS.
- **How it showed:** A run exited with 0, and two of its objects had no mode, time or content type.
- **Cause:** A part that is on its way as its upload is aborted brings the upload back, with no metadata. Counting the parts
  doesn't show that if there is only one.
- **Fix:** The root already looks at each object that it has completed. If one on SeaweedFS has no metadata, the run fails, and
  `resume` writes it again. Only a listing of uploads shows it sooner, and that would be a request more for every object.
- **Test:** `an_object_whose_metadata_seaweed_has_dropped_fails_the_run_and_is_written_again` (crates/cli/tests/runs/transfers/staging.rs).
