# unsealed-restore-repeats-once

Status: open
Part: 1
Summary: A backup that is copied over the folder itself repeats a `once` command if an earlier release had left or queued the run, so that it has no seal, or if it was queued on a disk with no times of birth.

- **Found by:** a model, from a gap that the fix of [old-backup-repeats-once](old-backup-repeats-once.md) left.
- **How it shows:** A backup that is copied over the folder itself repeats a `once` command if an earlier release had left or queued
  the run, and so no seal. So does any copy of such a release's state in object storage, and a restored queue on a disk with no times
  of birth.
- **Cause:** The `lock` that tells a copy stays the same file, and a store has none.
- **Tried:** Runs that this release queues now have [a seal](queue-restored-in-place-repeats-once.md). For the rest, change times were
  weighed, but a `chown` moves them too, as some container hosts do at each start, and every stored run would be refused. A store's
  dates are by another clock. Replacing `lock` at the first resume would let two roots each hold one.
- **Test:** `checks/open-bugs/tests/unsealed-restore-repeats-once`, which is expected to fail.
