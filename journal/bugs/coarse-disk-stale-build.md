# coarse-disk-stale-build

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** On a scratch disk that keeps whole seconds, all changed inputs but the newest are dated a second
early. A build with `cache_folders` that follows another within a second or two then keeps the old product.

**Cause.** Changed inputs were dated 1 µs apart, backwards from now, and the disk rounded that down.

**Fix.** The step is what the disk is seen to keep. The command waits until all of the steps fit after the version, or
starts empty if that would take over 5 s.

**Test.** `checks/cases/coarse-disk-stale-build` and `dating::tests` in `crates/folders`.

**Cost.** Up to 5 s on such a disk.
