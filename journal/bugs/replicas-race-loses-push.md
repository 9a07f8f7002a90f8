# replicas-race-loses-push

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** With four replicas and no fault, a push got no run in 4 of 5 tries.
- **Cause.** Two replicas worked out different `base`s. One was refused for the other's note of the key, and marked the push as seen.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). A head moves only with its run, and pipelines use no keys.
- **Test.** The simulator in `crates/pipelines/tests`, and `checks/cases/replica-crash-loses-push`.
