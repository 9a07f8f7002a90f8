# s3-exclusion-double-slash-refused

Status: fixed

- **Found by:** a model, testing plain use.
- **How it showed:** With `source=s3://bucket/`, an exclusion that started with `{source}/` was refused for leaving its folders.
- **Cause:** Only one `/` after the bucket was taken off, so it passed for an absolute path.
- **Fix:** All of them are.
- **Test:** `an_exclusion_may_have_several_slashes_after_its_bucket` (crates/cli/tests/runs/transfers/listings.rs).
- **Cost:** None.
