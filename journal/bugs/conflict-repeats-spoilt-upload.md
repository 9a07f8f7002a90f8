# conflict-repeats-spoilt-upload

Status: fixed
Class: C
Group: 16

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Other promise: the run fails after 30 s
- **Takes:** A rare fault: 409 for a completion. **The mock assumes that S3 repeats the 409.** If it gives 404, the run succeeds
- **Promise:** https://docs.aws.amazon.com/sdk-for-kotlin/api/latest/s3/aws.sdk.kotlin.services.s3.model/-complete-multipart-upload-request/if-none-match.html
- **Cause:** `s3/src/answers.rs:16` repeats the same completion
- **How it showed.** `retain` completes each upload with a condition. After a 409, S3's reference says to begin the upload again. The run only repeats the completion, so it fails after 30 s if the store keeps to that answer. The 409 comes from a relay before MinIO.
- **Fix.** A 409 for a completion is final, and `retain` looks again and begins another upload.
- **Test.** `checks/cases/conflict-repeats-spoilt-upload`.
