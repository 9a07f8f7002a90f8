# upload-sync-misses-failed-writes

Status: fixed

- **Found by:** a model, reading its fix of [overlay-sync-misses-failed-writes](overlay-sync-misses-failed-writes.md).
- **How it showed:** A service's upload that is small, or on overlayfs, is synced through new descriptors, so a failed write
  of it can go unheard.
- **Cause:** Files were opened again to be synced.
- **Fix:** Each is synced through the descriptor that wrote it.
- **Test:** `checks/cases/upload-sync-misses-failed-writes`.
- **Cost:** Up to 257 open files while an upload is unpacked.
