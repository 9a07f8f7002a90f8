# keyless-cancel-shows-old-secret

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A `cancel` with no key and a changed secret ran `finally`, which printed one of the run's outputs. The old value was in the log.
- **Cause.** `with_earlier_secrets` lets a root that only ends the run do without the earlier values. To refuse would leave the
  clean-up undone, so such a root should rather withhold its commands' logs and messages.
- **Fix.** Such a root adds a stand-in for the unknown values to the run's secrets, and every mask that is given it hides all text: logs, reports,
  labels and messages, on every engine. `finally` still runs, and is told how the run ended.
- **Test.** `a_cancel_with_a_changed_secret_and_no_key_cleans_up_and_shows_no_earlier_value`.
