# empty-etag-mixes-download

Status: fixed

- **Found by** a model, testing 0.4.0.
- **How it showed.** A web server sent an empty ETag, and a broken download joined two versions.
- **Fix.** An empty ETag is no ETag. See [the rule for stores](../rule-stores.md).
- **Test.** `an_empty_etag_vouches_for_nothing` (crates/storage/tests/remote/web.rs).
