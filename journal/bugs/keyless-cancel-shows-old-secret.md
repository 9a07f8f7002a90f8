# keyless-cancel-shows-old-secret

Status: open
Part: 1
Summary: If a run is cancelled with a changed secret and without its key, its `finally` can log the old value from one of the run's outputs.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A `cancel` with no key and a changed secret ran `finally`, which printed one of the run's outputs. The old value was in the log.
- **Cause.** `with_earlier_secrets` lets a root that only ends the run do without the earlier values. To refuse would leave the
  clean-up undone, so such a root should rather withhold its commands' logs and messages.
