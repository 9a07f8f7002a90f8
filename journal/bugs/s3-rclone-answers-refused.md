# s3-rclone-answers-refused

Status: open
Part: 3
Summary: `rclone serve s3` can be neither read nor written, and a write takes 30 s to fail.

- **Found by** a model, testing 0.4.0.
- **How it showed.** `rclone serve s3` can be neither read nor written, and a write takes 30 s to fail.
- **Likely cause.** The server answers a range with 200, and begins an upload with another element than Amazon's. crates/s3/src/answers.rs
  takes the latter for an answer that was cut short.
- **Test.** None yet.
