# empty-etag-stale-object

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A store listed empty ETags, and a later run got a replaced object's old bytes.
- **Fix.** An empty ETag is no ETag. See [the rule for stores](../rule-stores.md).
- **Test.** `an_empty_etag_names_no_version` (crates/cli/tests/runs/transfers/kept_objects.rs).
