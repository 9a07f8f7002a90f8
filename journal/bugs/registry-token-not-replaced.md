# registry-token-not-replaced

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** A pull failed with "refused access" when the registry no longer took its bearer token.
- **Cause:** The client kept the token, and a refusal was final.
- **Fix:** A refused request logs in again, and is made once more.
- **Test:** `a_token_that_is_no_longer_taken_is_replaced` (crates/cli/tests/images/tokens.rs).
- **Cost:** None. Speed not measured.
