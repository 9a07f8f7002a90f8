# poll-misses-rollback-push

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A force-push back, whose hook was lost, was never built.
- **Cause.** The poller compared with what it remembered, which hooks didn't update.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Each poll compares with the stored heads, which costs a read of all of them.
- **Test.** The simulator in `crates/pipelines/tests`.
