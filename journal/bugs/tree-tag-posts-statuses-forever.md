# tree-tag-posts-statuses-forever

Status: fixed
Class: C
Group: 5

- **Found by** a model.
- **How it showed.** A tag of a tree got a run, whose status was refused without end.
- **Cause.** Any id was taken for a commit.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). What isn't a commit is only noted.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/starts.rs`.
