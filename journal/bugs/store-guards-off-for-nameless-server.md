# store-guards-off-for-nameless-server

Status: open
Part: 1

- **Found by** a model, fixing a related bug.
- **How it showed.** Behind a proxy that removes the `Server` header, a sink accepts keys that MinIO or SeaweedFS then hides
  from globs (from reading, not yet shown).
- **Likely cause.** `Server::named` (crates/s3/src/bucket.rs) guards only servers that have a name. The tests' scripted servers
  have none, and need one first.
- **Elsewhere.** The guards against the revived uploads of SeaweedFS (remote/upload.rs, remote/completion.rs) still need its
  own name. The first was tried on unknown servers, and fails every upload to MinIO.
- **Test.** None yet.
