# reused-branch-name-hides-changes

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A new branch with a deleted one's name was green with a broken file.
- **Cause.** `base` was the dead branch's commit.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). `base` is the last commit that succeeded, if the branch has only grown since. Otherwise it is the fork point, or none for a listed branch.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/starts.rs`.
