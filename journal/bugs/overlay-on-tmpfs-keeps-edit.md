# overlay-on-tmpfs-keeps-edit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** The scratch folder is on an overlay whose upper layer is a tmpfs, as on a host that boots from an
image. A command edits one of its `files` through a memory map. The next run's command is given that edit in place of
the source.

**Cause.** Times of change were trusted on overlayfs, whatever was below it.

**Fix.** They aren't trusted there. A trial write would tell of the upper layer only, and an overlay also hides failed
writes.

**Test.** `checks/cases/overlay-on-tmpfs-keeps-edit`.

**Cost.** On an overlay, the root hashes every file and hosts check theirs in every run. Speed not measured.
