# s3-kms-late-part

Status: fixed

Found by a model, testing connectors.

**How it showed.** With SSE-KMS, one part that lands after its retry fails the run for good, and `status` calls the
missing object acknowledged.

**Cause.** The completion named the journalled ETags, while the store had kept an earlier try of a part, which under KMS
has another.

**Fix.** After `InvalidPart` the upload is completed with the ETags that the store lists. One attempt's tries all carry
the same bytes. It was shown on a mock, not on Amazon.

**Test.** `a_part_whose_earlier_try_landed_last_is_completed_with_that_ones_etag`, in
`crates/storage/tests/remote/completing.rs`.

**Cost.** None.
