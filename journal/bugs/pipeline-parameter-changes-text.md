# pipeline-parameter-changes-text

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** `3.10` arrived as `3.1`, and a date as a JSON object.
- **Cause.** The value was parsed, and printed again.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). It is taken as it is written.
- **Test.** The tests of `crates/pipelines/src/file.rs`.
