# s3-sts-throttle-ends-run

Status: fixed

- **Found by:** a model.
- **How it showed:** With a web identity, one "try later" from the token service ends the run, since it comes with status 400.
- **Cause:** Only S3's own codes counted as passing.
- **Fix:** The token service's throttling codes and `IDPCommunicationError` do too.
- **Test:** `a_busy_token_service_is_asked_again` (crates/s3/src/answers.rs).
- **Cost:** None.
