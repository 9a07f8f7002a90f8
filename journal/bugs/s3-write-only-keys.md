# s3-write-only-keys

Status: open

Found by a model, testing connectors.

**How it showed.** With keys that may only write, a `write_files` of 30 files or one large `write` fails with 403, and
saves nothing.

**Cause.** A list of uploads of over 2 KiB moves to a hidden object, which must be read back before anything is
completed.

**Tried.** Nothing, for lack of time. The list would have to go to the root and into the state folder, which changes
what a sink's state names.

**Test.** None yet.
