# utf16-artifact-keeps-secret

Status: fixed
Class: A
Group: 6

- **Found by** a model.
- **How it showed.** An artifact in UTF-16 with no byte order mark was kept with the secret in it.
- **Cause.** UTF-16 was known only by its first bytes.
- **Fix.** Masks know a secret, its lines and its base64 in UTF-16 of both orders, so logs are covered too. An artifact that only
  ends like the start of a secret is no longer changed.
- **Test.** `a_secret_is_hidden_in_utf16_and_the_rest_stays_text`.
