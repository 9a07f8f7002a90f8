# stranded-replay-mixes-rival

Status: fixed

- **Found by:** a model, testing the fixes of sinks.
- **How it showed:** After a revoked commit, another run wrote the folder. A `resume` then replaced only some of its objects, and failed.
- **Cause:** The fix of [s3-revoked-commit-leaves-objects](s3-revoked-commit-leaves-objects.md) skips objects that had appeared,
  and no look for a rival knew of them. Nor were objects looked at whose completion was journalled.
- **Fix:** Both are looked at like any other output, before anything is published.
- **Test:** `a_resume_is_refused_once_another_run_has_replaced_an_object_of_a_revoked_commit` (crates/storage/tests/remote/completing.rs).
- **Cost:** A request for each such object. Speed not measured.
