# packed-secret-unmasked-after-change

Status: fixed

- **Found by** a model, as what remains of [changed-secret-unmasked](changed-secret-unmasked.md).
- **How it showed.** After a `resume` with another value for a secret, a log can show the first value, if a saved output holds it
  compressed, escaped or cut short, or was saved by 0.3.0 or earlier.
- **Cause.** The first value is remembered only if a saved output is seen to hold it, as text or in base64.
- **Tried.** Two designs were weighed, and neither was built. Masking it takes the value, and storing that for every run would
  break SEC-1. Refusing every changed secret would end the `resume` with a renewed token, which is ordinary.
- **Fix.** [The rule for secrets](../rule-secrets.md): the run keeps every value, encrypted, and masks them all.
- **Test.** `a_replaced_secret_stays_hidden_while_saved_outputs_hold_it`.
