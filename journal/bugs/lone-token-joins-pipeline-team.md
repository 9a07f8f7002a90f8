# lone-token-joins-pipeline-team

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** Under `--isolate`, a new token with no team and the name of a pipeline's team saw and approved its runs.
- **Cause.** Only the files of tokens and users claimed names.
- **Fix.** Pipelines claim theirs in the same table, as do the stored runs of pipelines. A file that names a lone token's is refused.
- **Test.** `crates/cli/tests/service/pipelines/rights.rs`.
