# s3-taken-object-made-twice

Status: open
Class: A
Group: 16
Summary: If a root dies before it has noted that the store completed an object, and a reader takes that away, `resume` makes it a second time, with the same bytes.

- **Found by:** a model, from a gap that the fix of [s3-taken-object-revokes-commit](s3-taken-object-revokes-commit.md) left.
- **How it shows:** If a root dies before it has noted that the store completed an object, and a reader takes that away,
  `resume` writes it a second time, with the same bytes.
- **Cause:** The store then has neither the upload nor the object, exactly as when it has dropped the upload.
- **Tried:** No request tells the two apart, so one of them must go wrong. Assuming a completion loses the object of a dropped
  upload, and refusing brings back [s3-upload-lost-after-commit](s3-upload-lost-after-commit.md). A spare upload that shows
  whether the store drops them was weighed: an abort of just the real one would then lose data. Other bytes are refused since
  [s3-taken-object-mixes-attempts](s3-taken-object-mixes-attempts.md). On SeaweedFS, an upload that was aborted and one whose
  object was taken gave the same status and error code to a completion, a listing of parts or versions, a new part and an abort.
- **Test:** `checks/open-bugs/tests/s3-taken-object-made-twice`, which is expected to fail.
