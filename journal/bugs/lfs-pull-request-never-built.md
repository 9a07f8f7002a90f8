# lfs-pull-request-never-built

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A fork's pull request with an LFS file never got a run.
- **Cause.** `git archive` ran the machine's smudge filter.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). The mirror's attributes turn every filter off.
- **Test.** `crates/cli/tests/service/pipelines/starts.rs`.
