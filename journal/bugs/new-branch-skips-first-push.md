# new-branch-skips-first-push

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A new branch whose first hook was lost was green with a broken part.
- **Cause.** `base` was the hook's `before`.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Nothing of a push's hook is used but the ref's name. `base` is the last commit that succeeded, if the branch has only grown since. Otherwise it is the fork point, or none for a listed branch.
- **Test.** The simulator in `crates/pipelines/tests`.
