# pipeline-team-skips-trust-check

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** A token of one team and a pipeline of another were served without `--isolate` or `--teams-trust-each-other`.
- **Cause.** Each file counted only its own teams.
- **Fix.** One roster in `service/src/teams.rs` judges both, at the start and at each change.
- **Test.** `crates/cli/tests/service/pipelines/rights.rs`.
