# s3-empty-file-refused

Status: open
Part: 3
Summary: An empty file can't be saved on Garage, which refuses a part of no bytes.

- **Found by** a model, testing 0.4.0.
- **How it showed.** An empty file can't be saved on Garage, which refuses a part of no bytes.
- **Likely cause.** Every file is staged as a multipart upload (crates/storage/src/remote/part.rs), even an empty one.
- **Test.** None yet.
