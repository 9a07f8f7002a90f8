# large-repository-tag-never-builds

Status: fixed
Class: B
Group: 5

- **Found by** a model.
- **How it showed.** No tag of 50,000 files could be built, and the refusal didn't say why.
- **Cause.** With no `base`, `changed` passed the limit on parameters.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). The refusal names `changed`, and an `Option<List<String>>` is none in that case.
- **Test.** `crates/cli/tests/service/pipelines/starts.rs`.
