# stale-upload-served

Status: fixed

- **Found by:** a model, by reading.
- **How it showed:** A run was finished on another machine, and its first service's download gave the uploaded file in place
  of the output of that name.
- **Cause:** The download took the file at each path that the record lists as written.
- **Fix:** With state in object storage, a file that is not as the run wrote it (see `restored-service-downloads-stale`) fails
  the download by name.
- **Test:** `an_upload_is_not_served_for_an_output_that_another_machine_wrote` (crates/cli/tests/service/restoring.rs).
- **Cost:** One more reading of the record for each download. Speed not measured.
