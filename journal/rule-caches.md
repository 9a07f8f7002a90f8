# Caches reuse only what is known whole

Over a hundred bugs were in the caches, and most came from a guess at what a tool, disk or fleet would do. The rule: **reuse only
what is known whole. Anything else is a miss.**

## `shared` files

A probe asked whether a disk dates a write through a memory map. It passed in a debug build, and answered wrongly in a release
build. It is deleted. Hashes are compared after each command unless the disk is ext4, XFS, Btrfs, ZFS or F2FS. So overlays, macOS and
Windows now pay for a reading of the shared files after each command, as tmpfs was meant to.

## Git mirrors

A mirror that had a commit asked no server, so a run with no token read what another's token had fetched. Now every run fetches each
commit once. With `--depth`, git asks the server for a commit that it has, and the server sends no objects. That is stricter than a
listing of refs, which would pass for a server that hides some commits from a login.

An LFS server has logins of its own, and `.lfsconfig` can name another. So a mirror keeps one server's files, and the commit's smallest
becomes a download that lacks its last two bytes. The checkout counts only if that file is back.

Keying the mirror by a hash of the login was dropped on paper: tokens that are made for each run would never find one, and a revoked one
still would. The cost is one fetch for each repository and run, and a run by commit id no longer works while its server is down.
