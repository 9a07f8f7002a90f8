# read-only-keys-run-twice

Status: fixed

- **Found by:** a model, as what remained after the fix of [s3-keyless-engine-runs-twice](s3-keyless-engine-runs-twice.md).
- **How it showed:** A command whose files were bound for S3 ran twice if its engine's keys could read but not write.
- **Cause:** As it started, `_stage` only tried a read. It failed at its first upload, with megabytes taken that the root needed again.
- **Fix:** It first writes an empty hidden object in the folder, and looks at it.
- **Test:** `a_command_on_an_engine_that_may_only_read_runs_once` (crates/cli/tests/runs/transfers/rights.rs).
- **Cost:** Two requests for each engine and folder. Speed not measured.
