# try-ok-before-stream-fails

Status: open

- **Found by** a model, as what remains after the fix of [try-ok-before-read-fails](try-ok-before-read-fails.md).
- **How it shows.** If a `try` hands on the stream of a `read`, its `ok` can be true before that read ends the run.
  One try to show it on real processes failed, so it has no test.
- **Tried.** Nothing beyond that fix.
