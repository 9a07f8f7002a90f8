# small-object-checksum-never-asked

Status: fixed
Class: A
Group: 16

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Wrong answer: a changed byte is saved, with exit 0, though the object has a SHA-256
- **Takes:** A rare fault: damage on the way, for a small object under a KMS key
- **Promise:** S3-24
- **Cause:** A small object is read as one range (`state/src/remote/download.rs:114,221`), and no `HEAD` is made for it. MinIO gives no checksum with a range, and says that AWS gives none (https://github.com/minio/minio/pull/17105). The project relies on the ETag, which KMS takes away
- **Fix.** If a range is all of an object, and comes with neither a checksum nor an ETag that is an MD5, the client asks with a `HEAD`
  (`s3/src/exchange.rs`). A mismatch is tried again. Leaving out the `Range` would have missed an engine that fetches by a locator, which doesn't
  know that it has the whole. And a store that ignores `If-Match` could then send any amount.
- **Cost.** One more request for each such object.
- **Test.** `checks/cases/small-object-checksum-never-asked`.
