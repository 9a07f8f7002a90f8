# noted-secret-in-plain-text

Status: fixed

- **Found by:** a model, testing the fix of changed-secret-unmasked.
- **How it showed:** A saved output held a secret only in base64, and the journal had it as plain text, against SEC-12.
- **Cause:** The journal's note was the secret's text.
- **Fix:** Notes are in base64. That is no encryption: they give away what the output does.
- **Test:** `a_replaced_secret_stays_hidden_while_saved_outputs_hold_it` (crates/cli/tests/runs/contract/secrets.rs).
- **Cost:** None.
