# builtin-failure-shows-secret

Status: open

- **Found by** a model, from a gap that the fix of [default-try-message-secret](default-try-message-secret.md) left.
- **How it shows.** `parse_json` fails on a text that is a secret, and the `message` of its `try` quotes that whole.
- **Cause.** Only a command's message goes to the root to be masked.
- **Tried.** Nothing yet.
