# s3-sts-throttle-ends-run

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** With a web identity, one "try later" from the token service ends the run, since it comes with status
  400.
- **Likely cause.** crates/s3/src/answers.rs `PASSING_CODES` has only S3's codes.
- **Tried.** Nothing yet.
- **A fix to try.** add the throttling codes of Amazon's libraries, and `IDPCommunicationError`.
- **Test.** `checks/open-bugs/tests/s3-sts-throttle-ends-run`, which is expected to fail.
