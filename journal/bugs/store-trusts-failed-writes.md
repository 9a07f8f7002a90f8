# store-trusts-failed-writes

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A host's scratch disk refuses writes for a moment, as a full thin pool does, while a command has a
fresh tree. The tree goes into the store all the same. Later runs, on a healthy disk, get zeros in place of the source,
and cache what they make of them.

**Cause.** Nothing was synced, so nobody heard of the error, and a failed write-back moves no time.

**Fix.** Stamps count only after a sync of the disk that has succeeded. For a tree it runs beside the command, and for
`cache_folders` before they are saved. A small tree that is copied is [hashed instead](../cost-of-a-hop.md).

**Test.** `checks/cases/store-trusts-failed-writes`.

**Cost.** One sync of the scratch disk for each tree that got new content, and each command with `cache_folders`. Speed
not measured.
