# rerun-leaves-old-job-red

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A job that a rerun didn't need stayed red for good.
- **Cause.** Each run knew only its own jobs.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Every job that has been shown for the commit follows the last run.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/statuses.rs`.
