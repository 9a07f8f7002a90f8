# shared-edit-on-tmpfs-unnoticed

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** The scratch folder is on a tmpfs. An item edits a `shared` file through a memory map. Nothing
notices, and later items read the edit.

**Cause.** The check went by sizes, times and modes on every disk, and tmpfs doesn't date a write to a page that a read
has mapped.

**Fix.** An engine tries such a write on a file of its own. If that moves no time, it also compares hashes after each
command.

**Test.** `checks/cases/shared-edit-on-tmpfs-unnoticed`.

**Cost.** On such a disk, each command is followed by a reading of all its shared files. Speed not measured.
