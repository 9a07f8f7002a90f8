# twin-disk-taken-for-scratch

Status: fixed
Class: C
Group: 20

- **Found by** a model, in the fix of [silent-refused-write-caught](silent-refused-write-caught.md). No release had it.
- **How it showed.** A large `fallocate` that another disk refused ended the run as `over_limit`, if that disk had the scratch disk's size.
- **Cause.** Disks were told apart by their size alone.
- **Fix.** The device counts too. On overlayfs and Btrfs, where a file's device isn't its disk's, the size still decides.
- **Test.** `checks/cases/silent-refused-write-caught`, whose two disks now have one size.
