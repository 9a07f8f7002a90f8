# built-login-url-kept-in-state

Status: fixed

- **Found by** a model, reading a fix.
- **How it showed.** A signed URL stays in a finished run's state if it was built from parts or read from data. A service's
  stored submission keeps any.
- **Likely cause.** Only arguments and the program's text are cleaned.
- **Tried.** Nothing was built. No whole fix exists for parts: a signature in a parameter of its own looks like any other text.
  A service needs its submission for a rerun. `read_secret_url` avoids both.
- **A fix to try.** for a URL from data, also replace the records if the ledger has a `Fact::Downloaded` that isn't whole.
- **Fix.** [The rule for secrets](../rule-secrets.md): such a success keeps no arguments or values, and a service encrypts parameters.
- **Test.** `checks/cases/built-login-url-kept-in-state` and `service-keeps-plain-parameters`.
