# s3-stages-above-computed-name

Status: open

- **Found by** a model, as what remains after the fix of [s3-stages-outside-destination](s3-stages-outside-destination.md).
- **How it shows.** An S3 output whose computed last part holds a `/` is staged in the folder above it.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
