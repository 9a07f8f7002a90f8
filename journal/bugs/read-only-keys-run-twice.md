# read-only-keys-run-twice

Status: open

- **Found by** a model, as what remains after the fix of [s3-keyless-engine-runs-twice](s3-keyless-engine-runs-twice.md).
- **How it shows.** A command whose files are bound for S3 may run twice if its engine's keys can read but not write.
  It has no test yet.
- **Tried.** Nothing beyond that fix.
