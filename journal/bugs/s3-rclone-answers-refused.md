# s3-rclone-answers-refused

Status: fixed
Part: 3

- **Found by** a model, trying real servers.
- **How it showed.** `rclone serve s3` answers a range with 200, and begins an upload under another element's name. So it could be
  neither read nor written.
- **Fix.** An answer is judged by what it proves: a `Content-Range` of its body's length, or a whole `UploadId`.
- **Test.** `a_range_may_come_with_200_and_an_upload_begin_under_any_name`, in `crates/storage/tests/remote/scripted.rs`. It was
  also tried on rclone 1.73.3.
