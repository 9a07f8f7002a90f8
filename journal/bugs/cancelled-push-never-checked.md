# cancelled-push-never-checked

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A file that only a cancelled run was to check was never checked.
- **Cause.** `base` reached back only over a run that was still open.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). `base` is the last commit that succeeded, if the branch has only grown since. Otherwise it is the fork point, or none for a listed branch. `changed` also has what differs from each commit that was built since, so a revert of half a deployment is seen.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/starts.rs`.
