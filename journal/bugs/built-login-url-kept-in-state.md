# built-login-url-kept-in-state

Status: open
Part: 1

- **Found by** a model, reading a fix.
- **How it showed.** A signed URL stays in a finished run's state if it was built from parts or read from data. A service's
  stored submission keeps any.
- **Likely cause.** Only arguments and the program's text are cleaned.
- **Test.** None yet.
