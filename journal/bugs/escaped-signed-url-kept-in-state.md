# escaped-signed-url-kept-in-state

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** An argument had `http:\/\/...`, and the run's state still held it after the success.
- **Cause.** `has_login` looks at the argument as it was typed, not at the value that the program gets.
- **Fix.** An argument that is JSON is decoded, and each of its strings is judged.
- **Test.** `a_success_forgets_a_signed_url_that_was_escaped_for_json`.
