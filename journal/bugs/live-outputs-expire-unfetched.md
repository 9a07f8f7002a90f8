# live-outputs-expire-unfetched

Status: fixed

- **Found by** a model, as a tester.
- **How it showed.** A run with a folder of its own (the default at a remote service) has `append` or `write_files(retain:)`,
  and is cancelled, which is the only way that a live channel ends. It passes `--keep-for`. The result: the download is an
  empty archive, as docs/storage.md warns for `retain`. Retention then deletes them as if the run had no outputs, of which
  nothing warns. The same with `--state s3://`.
- **Cause.** At 0.3.0: crates/service/src/outputs.rs:18,56-60 and crates/storage/src/backed_up.rs:50-52 count only
  sinks that are `complete`. A sink that shows its output as it goes never is, in an endless run.
- **Fix.** Unless a run is running, its outputs include what unfinished `append` and rolling sinks have shown.
- **Test.** `checks/cases/live-outputs-expire-unfetched`.
- **Cost.** Not measured.
