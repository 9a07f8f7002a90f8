# s3-keyless-engine-runs-twice

Status: fixed

Found by a model, testing connectors.

**How it showed.** A command on an engine without keys ran twice if its output went to S3.

**Cause.** `_stage` found out only after it had taken megabytes, which the root then needed again.

**Fix.** It finds out as it starts, before it takes a byte. For keys that may only read, see
[read-only-keys-run-twice](read-only-keys-run-twice.md).

**Test.** `a_command_on_an_engine_without_keys_runs_once`, in `crates/cli/tests/runs/transfers/stores.rs`.

**Cost.** A question to the root as each `_stage` starts, however little it is given. Speed not measured.
