# seaweed-cannot-join-results

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** On SeaweedFS, `each(... on engine()) | write` fails for good if one result has 5 to 5.33 MiB, or any
  size from 5 MiB with encryption.
- **Likely cause.** for such a piece SeaweedFS answers 412 to a part copy whose `x-amz-copy-source-if-match` is the ETag that
  its own HEAD gave (seen in a proxy). crates/storage/src/remote/upload/joining.rs:129 and :140 take that for a lost upload,
  and `decide` (:51) keeps to that way for good.
- **Elsewhere.** crates/s3/src/upload.rs:132 and :147, for the copy of a replaced, encrypted object of over 526 MiB.
- **Tried.** Nothing yet.
- **A fix to try.** send the bytes along if a join is refused, and always for encrypted pieces on SeaweedFS. Don't just drop
  the condition: an encrypted part that it copies comes back as ciphertext (seen), so the script compares the content.
- **Test.** `checks/open-bugs/tests/seaweed-cannot-join-results`, which is expected to fail.
