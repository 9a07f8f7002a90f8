# no-bulk-delete-keeps-old-copies

Status: fixed

- **Found by:** a model.
- **How it showed:** On a store that refuses `POST ?delete`, a run that succeeds leaves a readable copy of each object that it
  replaced, and says nothing. Needs minio and nginx.
- **Cause:** Every removal went as `POST ?delete`, and its answer was dropped.
- **Fix:** If that is refused, each key gets a `DELETE`.
- **Test:** `checks/cases/no-bulk-delete-keeps-old-copies`.
- **Cost:** None.
