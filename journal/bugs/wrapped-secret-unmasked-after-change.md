# wrapped-secret-unmasked-after-change

Status: fixed

- **Found by** a model, testing the fix of noted-secret-in-plain-text.
- **How it showed.** After a `resume` with another value for a secret, a log can show the first value, if a saved output holds it
  in base64 with a line end inside, as plain `base64` writes it. Use `base64 -w0`.
- **Promise.** SEC-1.
- **Likely cause.** `secret_signs` (crates/commands/src/mask/forms.rs) gives only unbroken base64 to look for.
- **Fix.** [The rule for secrets](../rule-secrets.md): the run keeps every value, encrypted, and masks them all.
- **Test.** `a_replaced_secret_stays_hidden_while_saved_outputs_hold_it`.
