# s3-repeated-token-lists-for-ever

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A listing whose token came again was followed without end.
- **Fix.** It fails by name. See [the rule for stores](../rule-stores.md).
- **Test.** `a_listing_whose_pages_go_round_is_a_failure` (crates/storage/tests/remote/scripted.rs).
