# seaweed-backslash-moves-file

Status: fixed

- **Found by:** a model, testing files and object storage.
- **How it showed:** On SeaweedFS, `write_files` saved `a\b` as `a/b`, over any file there, with exit 0.
- **Cause:** The server rewrites the key of every request alike, so the look after a completion found the object.
- **Fix:** A commit refuses such a key before anything of it appears, if the server's answers name SeaweedFS.
- **Test:** `a_key_that_seaweedfs_would_turn_into_another_is_refused` (crates/storage/tests/remote/objects.rs).
- **Cost:** Such names can't be written there. Behind a proxy that replaces the `Server` header, they aren't refused.
