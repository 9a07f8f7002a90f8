# gitlab-status-misses-its-branch

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** At a mock of GitLab, statuses went to another branch, or got 404.
- **Cause.** They named no `ref`.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). They name the branch, the tag or a merge request's branch. A fork's names the merge request's own ref, which no real GitLab was there to try.
- **Test.** `crates/cli/tests/service/pipelines/statuses.rs`.
