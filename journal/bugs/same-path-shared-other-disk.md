# same-path-shared-other-disk

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A `same_path` command with over 1 MiB of `shared` files never starts on an engine whose --scratch
isn't on the disk of /var/tmp.

**Cause.** The tree was lent by renaming, even to another mount.

**Fix.** It is lent only if a trial file can be renamed there.

**Test.** `checks/cases/same-path-shared-other-disk`.

**Cost.** None known.
