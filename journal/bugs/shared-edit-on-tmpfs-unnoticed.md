# shared-edit-on-tmpfs-unnoticed

Status: fixed

**Found by** a model, testing the caches of 0.3.0, and again in a release build of 0.4.0.

**How it showed.** The scratch folder is on a tmpfs. An item edits a `shared` file through a memory map. Nothing
notices, and later items read the edit.

**Cause.** tmpfs doesn't date a write to a page that a read has mapped. The first fix tried such a write on a file of its own.
The optimiser made one instruction of that read and write, so a release build's probe answered wrongly.

**Fix.** Nothing is probed. Hashes are compared unless the disk is of a kind that is known to date every change. See
[the rule for caches](../rule-caches.md).

**Test.** `checks/cases/shared-edit-on-tmpfs-unnoticed`, on a release build.
