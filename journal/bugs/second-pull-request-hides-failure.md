# second-pull-request-hides-failure

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A second pull request at a commit turned the first one's failure green, and Gitea merged it.
- **Cause.** They share a context, and the last to end won.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). The worst of the open ones shows. A failure outlasts its run while the pull request is open.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/statuses.rs`.
