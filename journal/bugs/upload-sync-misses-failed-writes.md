# upload-sync-misses-failed-writes

Status: open
Part: 1

- **Found by** a model, reading its fix of [overlay-sync-misses-failed-writes](overlay-sync-misses-failed-writes.md).
- **How it showed.** A service's upload that is small, or on overlayfs, is synced through new descriptors, so a failed write of it can go unheard (from reading, not yet shown).
- **Tried.** Nothing beyond that fix.
- **Test.** None yet.
