# store-guards-off-behind-proxy

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** Behind nginx, which replaces the `Server` header by default, a run saves `app` and `app/main.js` on
  MinIO, and a glob misses the second. Both exit 0. Needs minio and nginx.
- **Likely cause.** crates/storage/src/remote/unlisted.rs:13 skips every guard for an unknown server.
- **Elsewhere.** the guards for SeaweedFS's `\`, and for its revived uploads (remote/upload.rs:201).
- **Tried.** Nothing yet.
- **A fix to try.** guard on every server but those known not to need it.
- **Test.** `checks/open-bugs/tests/store-guards-off-behind-proxy`, which is expected to fail.
