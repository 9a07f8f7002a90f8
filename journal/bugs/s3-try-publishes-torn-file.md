# s3-try-publishes-torn-file

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** `try { stdin() | untar() | write_files("s3://...", after: ...) }` on a cut archive replaced an old object by half
  a file, with exit 0.
- **Cause, fix, test and cost:** As in [torn-file-after-loses-engines](torn-file-after-loses-engines.md).
