# seaweed-cannot-join-results

Status: fixed

- **Found by:** a model.
- **How it showed:** On SeaweedFS, `each(... on engine()) | write` fails for good if one result has 5 to 5.33 MiB, or any size
  from 5 MiB with encryption.
- **Cause:** For such a piece SeaweedFS refuses a copy with the ETag that it has itself given. That passed for a lost upload.
- **Fix:** The sink then fetches the bytes and sends them on. Encrypted results are never joined on SeaweedFS.
- **Test:** `checks/cases/seaweed-cannot-join-results`.
- **Cost:** Those bytes pass through the sink's engine.
