# small-object-checksum-never-asked

Status: open
Class: A
Group: 16
Summary: A small object is read as one range, and MinIO gives no checksum with a range. Under a KMS key its ETag is no MD5 either. So although the object has a SHA-256, a byte that is changed on the way is saved, with exit 0. A large object's is caught.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Wrong answer: a changed byte is saved, with exit 0, though the object has a SHA-256
- **Takes:** A rare fault: damage on the way, for a small object under a KMS key
- **Promise:** S3-24
- **Cause:** A small object is read as one range (`state/src/remote/download.rs:114,221`), and no `HEAD` is made for it. MinIO gives no checksum with a range, and says that AWS gives none (https://github.com/minio/minio/pull/17105). The project relies on the ETag, which KMS takes away
- **Fix to try:** Send no `Range` for a whole object
- **Test.** `checks/open-bugs/tests/small-object-checksum-never-asked`.
