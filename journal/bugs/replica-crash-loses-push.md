# replica-crash-loses-push

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** A replica died while it accepted a push, which was then never built.
- **Cause.** That of `replicas-race-loses-push`.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). The same.
- **Test.** The simulator in `crates/pipelines/tests`, and `checks/cases/replica-crash-loses-push`. That now kills the replica at its receipt, since there is no note of a key.
