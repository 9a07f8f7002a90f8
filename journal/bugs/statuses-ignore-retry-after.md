# statuses-ignore-retry-after

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** Six requests came within a pause that the forge had asked for.
- **Cause.** Only the answer's code was read.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A pause is stored for the login, and binds all replicas.
- **Test.** `crates/cli/tests/service/pipelines/statuses.rs`.
