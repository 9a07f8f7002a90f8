# reuse-ignores-new-timeout

Status: fixed

- **Found by** a model, testing connectors.
- **How it showed.** A command was reused although its `timeout` had been lowered below what it took.
- **Cause.** Notes go by the cache's key, which leaves `timeout` out.
- **Fix.** A note says how long its command worked. Putting the limit in the key would have run every pass again whenever it was raised.
- **Test.** `a_result_that_took_longer_than_the_new_timeout_is_not_reused` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** None.
