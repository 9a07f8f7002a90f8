# retention-breaks-hand-resume

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A service has `--state s3://`. A failed run with a folder of its own is carried on with `offshoot resume
  s3://...` on that machine, and passes `--keep-for` or `--keep-runs` meanwhile. The result: its folder, with the upload and
  all that is staged, is deleted under the live root. The resume fails with "what was staged ... has been changed or
  removed", and the run is 404.
- **Cause.** At 0.3.0: crates/service/src/queue/retention.rs:93 looks for a live root only in `runs/ID/state`. A hand resume
  of a URL keeps its local part elsewhere. `remove_folder` (line 55) comes before the look at the term's heir (line 134),
  which protects only the bucket. The fix of `retention-removes-live-run` covers local state alone.
- **Fix.** A root that was started by hand notes its end in the bucket, and retention passes over the run until then.
- **Test.** `checks/cases/retention-breaks-hand-resume`.
- **Cost.** Not measured.
