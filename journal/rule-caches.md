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

## What a success leaves outside its folders

Only files and links in the working folder were looked for, so a stamp came back without what had been staged in `HOME` or `TMPDIR`, or without
an empty folder. Now any entry in the three places that isn't an input, a product, a report or a checkpoint is a *stray*, and a version with
one gives back only its dependencies. A pipe or socket inside a folder is one too, since no version holds those. With no dependencies to give
back, nothing is saved.

Strays used to be checked like products: a success that didn't make each again was run again. That would run every command with a `mktemp` twice, so
it went. The cost is that `cargo` needs `~/.cargo` in `dependency_folders`, and that a log in `$TMPDIR` must be removed.

## Repositories

| Option | Why not |
|---|---|
| A mark in the headers of `read_git`'s files | It is lost through `tar`, `stdin` or another command, and comes after the step has its path |
| The repositories that the root has resolved so far | It depends on timing, and a command with `stdin` starts before its source |
| **All addresses of the run, worked out from its literals and arguments** | Kept |

The walk follows calls, `if` and `items(LIST)`, and takes only the fields that an address uses, so a new commit in an argument keeps the key. An address
that comes from a file or a command is unknown, and such a run keeps no folders. All of a run's steps are keyed by all of its repositories.

## Times

`Burst` guessed which ties were down to chance, and broke them. It is deleted, with the second tree for cached `shared` files and the first time
in reused files' headers. Five clones of one commit had had five patterns of ties, so fresh checkouts now miss.

## The platform

A look-up went by the last engine that it had seen. Now the run's record has its first root's platform, and cached hand-offs ask an
orchestrator for that. Entries are still filed under the platform that made them, so a start command that ignores `arch` causes only misses.

At first only the cached hand-offs were pinned. A named pool that had other steps too then held two kinds of engine: 12 items on a pool of one
started 10 engines, where 0.4.0 started 1. So a whole named pool is pinned.

## `--reuse`

The plan was to take only results that the journal has committed. Reading the core showed that this is both too little and too much. A passed test whose
output nobody reads is never committed, which is the main use. And a committed `repeatable` command can still run again for another reader, which is the bug's own
form. What was missing is whether the root has heard of every start. That was already the rule for a killed root, and now it is for engines: one that
is lost, or let go without its last word, voids all results from before. The taking back by subgraph is deleted. The cost is that one lost engine leaves `--reuse` only
what finished after it.

## `cache drop`

Each copy on a host is marked with its cache and that cache's number of drops, and a host that hears of a higher number removes the lower. The same sweep
replaced the search for one entry's copies on the dropping machine. The number is for each team, so none can empty another's copies. It costs each
visit to a step's folders, and each hit of 4 MiB or more, two small reads of the cache.

## Writable `files`

A file kept its inode from run to run, and a bind mount of it shows in no time or lease. Now a command gets copies, made with `copy_file_range` on up to eight
threads. Where the disk lacks room for both, the command gets the tree and it isn't kept. `shared` files and sandboxes still borrow, so the return of used
trees stays for them.

Measured on ext4, in a debug build on a busy machine of 32 cores, three times each way in turn:

| Tree | Lending, and taking back | Copying | Removing the command's folder: lent, copied |
|---|---|---|---|
| 60,000 files of 5 KB | 0.07 to 0.12 s, and 0.84 to 0.96 s | 0.55, 0.61 and 1.34 s | 0.5 to 2.1 s, and 1.6, 1.9 and 12.2 s |
| 4 files of 128 MiB | 4 ms, and 5 ms | 0.21 to 0.24 s | Under 0.03 s, and under 0.08 s |

So a command starts about half a second later for each 60,000 files or each gigabyte, and with small files its result comes no later. The folder is removed after
the result is given. A disk that shares blocks wasn't measured.

## Tried independently

On real processes on a busy machine, beside 0.4.0.

- **Strays.** 16 forms of command (`steps`, services, pipes, checkpoints, reports and more) got their folders back, each plainly, in an image, in a sandbox and in both.
- **`--reuse`** after 24 failed runs of 12 items, with engines, pools, nested hand-offs, hosts and commands that ignore SIGTERM, ran no passed item again.
- **Private LFS files of a public repository** went to a run with no token in 0.4.0, and now don't. A refused token hung: [fixed](bugs/lfs-refusal-asked-for-ever.md).
- **Named pools** on hosts of two kinds each kept to one kind. A treatment that was given two pinned both: [fixed](bugs/helper-pins-other-pool.md).
- **A short disk.** 100 MiB of `files` came right with 3,000, 2,200 and 150 MiB free, and for eight commands at once. A command that then took 2,850 of the 3,000 MiB
  ended as `over_limit`, where 0.4.0 passed: the store can't give up a tree while its copy is in use. The manual now says so.
- The old scripts for an empty folder and for ties fail on 0.4.0 and pass now. Another host's copies of a dropped entry go at its next use, and stayed in 0.4.0.
- `examples/packages.flow` hit 3 of 3 in fresh clones, and the manual's `cargo` build compiled nothing the second time.
