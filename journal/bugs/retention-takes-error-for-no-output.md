# retention-takes-error-for-no-output

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** One `statx` of `runs/ID/work` gives EIO (injected with strace) when the run passes --keep-for. The
  result: the run is 404, and its folder and output are gone.
- **Cause.** At 0.3.0: crates/service/src/outputs.rs:17, `folder.work().exists()`, is false for any error, so
  `may_have_outputs` (queue/retention.rs) never hears of it. `.canonicalize().ok()` in `finished_outputs` does the same for
  each output, and for a download too (read only).
- **Fix.** `Outputs::find` fails if it cannot find the folder or an output, and an error keeps the run.
- **Test.** `checks/cases/retention-takes-error-for-no-output`.
- **Cost.** Not measured.
