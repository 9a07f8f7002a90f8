# job-case-hides-failed-status

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** At a mock of GitHub, `testDB` hid the failure of `testDb`.
- **Cause.** GitHub ignores the case of contexts.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). There, names that differ only in case all get the worst of their states.
- **Test.** `crates/cli/tests/service/pipelines/statuses.rs`.
