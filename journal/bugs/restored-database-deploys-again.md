# restored-database-deploys-again

Status: fixed
Class: A
Group: 5

- **Found by** a model.
- **How it showed.** After a restore of the replicas' database, the tip was deployed twice.
- **Cause.** The key held a count, which the restore took back.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). Each start leaves a receipt in the bucket, and a head catches up with the last whose run has begun. That costs about five more requests for each start. Runs that 0.5.0 started have no receipt. A forgotten run's status stays as it was.
- **Test.** The simulator in `crates/pipelines/tests`, and `checks/cases/restored-database-deploys-again`.
