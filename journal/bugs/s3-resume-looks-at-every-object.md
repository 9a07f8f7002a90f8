# s3-resume-looks-at-every-object

Status: fixed

- **Found by:** a model, fixing [s3-resume-time-grows-with-run](s3-resume-time-grows-with-run.md).
- **How it showed:** A run with its state in a bucket had written 500 objects. `resume` made 1,000 requests about them before any
  work went on, 32 at a time.
- **Cause:** It checks that no source has changed and that no other run has replaced an output. It did so before it fenced the
  old root, so that a refusal stops nobody, and again after.
- **Fix:** The journal keeps a hash of each output's ETag, length and time. Listings settle a thousand objects at a time, and only
  those that differ, or aren't listed, are looked at. After the fence, only what the old root has added since is checked.
- **Test:** `a_resume_lists_many_objects_and_still_finds_the_one_that_has_changed` in `crates/cli/tests/service/many_roots.rs`.
