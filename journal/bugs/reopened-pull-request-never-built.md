# reopened-pull-request-never-built

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A pull request that was first seen while closed had no run once it was opened.
- **Cause.** Its commit was noted as seen.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A closed one's commit is never noted, and each poll lists the open ones. That costs a request for each page of them.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/statuses.rs`.
