# publish-blocks-replica-download

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** Plain use, with no fault. On a service with `--database`, a program has `publish` to a relative path
  with two or more versions, as the example in docs/storage.md has. The result: the run is `succeeded`, but `GET
  /v1/runs/ID/outputs` is 409, "`progress.txt` isn't here as the run wrote it: it was written on another machine". None of
  the run's other outputs comes either.
- **Cause.** At 0.3.0: crates/storage/src/backed_up.rs:42-47 compares the backed-up file's length with
  `acknowledged_bytes`, which for `publish` is the sum of all versions.
- **Fix.** A rolling sink's file is no longer compared with the sum of its versions.
- **Test.** `checks/cases/publish-blocks-replica-download`.
- **Cost.** Not measured.
