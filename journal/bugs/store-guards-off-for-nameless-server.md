# store-guards-off-for-nameless-server

Status: fixed

- **Found by:** a model, fixing a related bug.
- **How it showed:** Behind a proxy that removes the `Server` header, a sink accepts keys that MinIO or SeaweedFS then hides
  from globs.
- **Cause:** Only servers with a name were guarded.
- **Fix:** One without a name gets the rules of both stores. For another guard, see `revived-upload-unnoticed-behind-proxy`.
- **Test:** `checks/cases/store-guards-off-for-nameless-server`.
- **Cost:** Such a server gets a listing for each object, and a look for each folder.
