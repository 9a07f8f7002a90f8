# s3-empty-token-lists-for-ever

Status: fixed

Found by a model, testing leads.

**How it showed.** A store whose last page has an empty continuation token was listed for ever.

**Cause.** Any token led to another page.

**Fix.** An empty token ends the listing.

**Test.** `an_empty_token_ends_a_listing`, in `crates/cli/tests/runs/transfers/objects.rs`.

**Cost.** None.
