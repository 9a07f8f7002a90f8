# missing-signed-url-kept-in-state

Status: fixed

- **Found by** a model, testing [the rule for secrets](../rule-secrets.md).
- **How it showed.** A `try` found nothing at a URL whose signature was a parameter. The run succeeded, and its journal kept that.
- **Cause.** The look before the read told the root only of a URL with no login or query.
- **Fix.** It tells of any that is missing.
- **Test.** `a_success_forgets_a_signed_url_that_a_try_found_missing` (crates/cli/tests/runs/contract/urls.rs).
