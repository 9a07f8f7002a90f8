# s3-resume-looks-at-every-object

Status: open

- **Found by:** a model, fixing [s3-resume-time-grows-with-run](s3-resume-time-grows-with-run.md).
- **How it showed:** A run with its state in a bucket had written 500 objects. `resume` made 1,000 requests about them before any
  work went on, 32 at a time.
- **Cause:** It checks that no source has changed and that no other run has replaced an output. It does so before it fences the
  old root, so that a refusal stops nobody, and again after.
- **Tried:** Nothing. Listings would need a thousandth of the requests, but they don't give the metadata that names an object's
  run, so the journal would have to keep each output's ETag.
- **Test:** `checks/open-bugs/tests/s3-resume-looks-at-every-object`.
