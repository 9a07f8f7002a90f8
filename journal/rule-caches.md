# Caches reuse only what is known whole

Over a hundred bugs were in the caches, and most came from a guess at what a tool, disk or fleet would do. The rule: **reuse only
what is known whole. Anything else is a miss.**

## `shared` files

A probe asked whether a disk dates a write through a memory map. It passed in a debug build, and answered wrongly in a release
build. It is deleted. Hashes are compared after each command unless the disk is ext4, XFS, Btrfs, ZFS or F2FS. So overlays, macOS and
Windows now pay for a reading of the shared files after each command, as tmpfs was meant to.
