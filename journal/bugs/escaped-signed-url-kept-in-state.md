# escaped-signed-url-kept-in-state

Status: open
Part: 1
Summary: A signed URL in a JSON argument stays in the state after a success, if its slashes are escaped and only a command gets it.

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** An argument had `http:\/\/...`, and the run's state still held it after the success.
- **Cause.** `has_login` looks at the argument as it was typed, not at the value that the program gets.
