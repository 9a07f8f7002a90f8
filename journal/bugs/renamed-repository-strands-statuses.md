# renamed-repository-strands-statuses

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A commit that was built during a rename never got a status.
- **Cause.** No redirect was followed, and a new address made another pipeline.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A redirect within the server is followed, and statuses go by the pipeline's name. A run from the old address still can't be rerun, since its rights were for that.
- **Test.** `crates/cli/tests/service/pipelines/statuses.rs`.
