# changed-rerun-gets-pipeline-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** Any member reran a pipeline's run unchanged, and then reran that with other parameters. The
  result had the pipeline's secret, and needed none of its `approvers`.
- **Cause.** The first rerun was stored with the asker as the sender of the secrets.
- **Fix.** A pipeline's secrets aren't stored, and a rerun keeps none of a run that had a trigger. See [the rule](../rule-rights.md).
- **Test.** `crates/cli/tests/service/pipelines/rights.rs`, which finds it in 0.5.0.
