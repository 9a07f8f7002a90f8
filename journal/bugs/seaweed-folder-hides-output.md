# seaweed-folder-hides-output

Status: fixed

- **Found by:** a model, testing files and object storage.
- **How it showed:** On SeaweedFS, writing `docs/more` took the object `docs` out of every listing and `read`, with exit 0.
- **Cause:** The server turns the object into a folder. Only whole names were claimed.
- **Fix:** If the server's answers name SeaweedFS, a commit claims each folder above its keys, and refuses if one is an object.
- **Test:** `a_key_that_would_hide_an_object_on_seaweedfs_is_refused` (crates/storage/tests/remote/objects.rs).
- **Cost:** There, a request for each folder that a run writes in. Speed not measured. Another program's empty object isn't
  guarded, nor is any behind a proxy that replaces the `Server` header.
