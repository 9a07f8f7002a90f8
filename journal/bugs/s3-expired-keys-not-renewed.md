# s3-expired-keys-not-renewed

Status: fixed

Found by a model, testing connectors.

**How it showed.** Keys from a `credential_process` with under a minute left, or that expired during an outage, failed
the run.

**Cause.** Keys were kept for 60 s whatever their `Expiration`, and a request was repeated as it was first signed.

**Fix.** Keys are fetched again once half of their time has passed. A repeated request is signed anew if the token has
changed, or after five minutes.

**Test.** `a_request_is_repeated_with_new_keys_once_its_own_have_expired`, in
`crates/cli/tests/runs/transfers/stores.rs`.

**Cost.** A request that is signed anew leaves its body out of the signature, as parts already do.
