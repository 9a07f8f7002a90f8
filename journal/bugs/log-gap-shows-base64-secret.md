# log-gap-shows-base64-secret

Status: fixed

- **Found by:** a model.
- **How it showed:** A failed command has printed the base64 of a secret that it got as data. The gap in the log of its long
  `stdout` cuts that, and the rest is shown unmasked.
- **Cause:** Base64 was known only from its start.
- **Fix:** Any 8 letters in a row of a secret's base64 are hidden, like those of the secret itself. Each engine has all of the
  run's secrets, and masks before it cuts.
- **Test:** `checks/cases/log-gap-shows-base64-secret`.
- **Cost:** The mask looks closer at more places. Speed not measured.
