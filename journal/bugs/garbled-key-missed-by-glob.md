# garbled-key-missed-by-glob

Status: fixed
Class: A
Group: 16

- **Found by** a model, as a tester. It showed every time, on 0.5.0 too.
- **How it showed.** `read_files("s3://b/d/*/x")` silently left out a folder with U+FFFF in its name. An object with such a name, or with a control character such as ESC, was said to have changed.
- **Cause.** MinIO and SeaweedFS list some or all of the characters that XML can't hold as U+FFFD, which names another key.
- **Fix.** A page with U+FFFD is asked for again with `encoding-type=url`. SeaweedFS garbles its token even then, so a listing whose page ends at such a key fails by name.
- **Test.** `checks/cases/odd-key-fails-whole-glob`.
