# retargeted-pull-request-stays-green

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A pull request stayed green for a new target, and Gitea merged a broken file.
- **Cause.** Only its commit was compared.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A run is for a commit and a target. A rerun for an earlier target counts for nothing.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/statuses.rs`.
