# superseded-rerun-changes-skipped

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A push during a rerun was green with a broken part.
- **Cause.** `base` went by the head's run, which a rerun isn't.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). `base` is the last commit that succeeded, if the branch has only grown since. Otherwise it is the fork point, or none for a listed branch.
- **Test.** The simulator in `crates/pipelines/tests`.
