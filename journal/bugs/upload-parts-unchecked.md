# upload-parts-unchecked

Status: fixed

- **Found by:** a model, by reading.
- **How it showed:** A part of an upload that was changed on the service's disk was unpacked, and the run used it.
- **Cause:** Parts are named by their hash, but that wasn't compared.
- **Fix:** It is, as each is unpacked.
- **Test:** `a_part_of_an_upload_that_is_damaged_on_the_disk_is_refused` (crates/cli/tests/service/restoring.rs).
- **Cost:** Uploads are hashed once more. Speed not measured.
