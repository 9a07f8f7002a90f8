# overlay-sync-misses-failed-writes

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** A tree is staged on overlayfs, as in a container with no volume. The disk beneath fails its writes for a
  moment. The run acknowledges the tree and succeeds, though the files never reached the disk.
- **Cause:** `syncfs` was trusted on overlayfs, which keeps the errors of the disk beneath to itself.
- **Fix:** It is trusted neither there nor before Linux 5.17. Each file is synced instead.
- **Test:** `a_failed_write_beneath_an_overlay_is_noticed` (crates/cli/tests/runs/saving/disks.rs).
- **Cost:** Large trees take a sync or two for each file there. Not measured.
