# rate-limit-repeats-statuses-forever

Status: fixed
Class: B
Group: 5

- **Found by** a model.
- **How it showed.** Behind a rate limit, an ended run posted without end, and its rerun never did.
- **Cause.** Any refusal made it send all again.
- **Fix,** by [the rule for pipelines](../rule-pipelines.md). What the forge has taken is stored. Only a request with no answer is in doubt, and only that is sent again.
- **Test.** The simulator in `crates/pipelines/tests`, and `crates/cli/tests/service/pipelines/statuses.rs`.
