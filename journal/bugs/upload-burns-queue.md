# upload-burns-queue

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** With room for the probe but not for an upload, every queued run ended as `invalid`.
- **Cause:** Every error in unpacking was `invalid`, and the probe came after the clean-up.
- **Fix:** The error keeps its kind. A full disk waits as in [full-disk-ends-sorting-run](full-disk-ends-sorting-run.md),
  and only a bad archive is `invalid`.
- **Test:** `an_upload_that_does_not_fit_yet_waits` (crates/cli/tests/service/interruptions.rs).
- **Cost:** None; speed not measured.
