# store-guards-off-behind-proxy

Status: fixed

- **Found by:** a model.
- **How it showed:** Behind nginx, which replaces the `Server` header by default, a run saves `app` and `app/main.js` on MinIO,
  and a glob misses the second. Both exit 0. Needs minio and nginx.
- **Cause:** Every guard was skipped for an unknown server.
- **Fix:** A server with an unknown name gets the guards of both MinIO and SeaweedFS. For one with no name, see
  `store-guards-off-for-nameless-server`.
- **Test:** `checks/cases/store-guards-off-behind-proxy`.
- **Cost:** Such a store gets up to two more requests for each object, and one for each folder. It is refused keys that it might
  have held.
