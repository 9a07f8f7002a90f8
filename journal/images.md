# Running commands in images

## The problem

Hosts refused `image`, a local run ignored it, and on Kubernetes the image had to hold `offshoot`. The cache's key had only
the tag's text, so a tag that moved gave old results. The aim was a start in at most half of `runc run`'s time, with no daemon,
also for an ordinary user.

## The runtime

Milliseconds for each `true` in a busybox image of one layer, one after another. The four were timed in turn, three times: 40
starts from a shell loop for runc and bubblewrap, and for Offshoot a `--single` run of 121 items less one of 1. It was a debug
build, on 32 cores with a load of about 200, so only the ratios mean much.

| | Root | Ordinary user |
|---|---|---|
| Offshoot, with `--ignore-images` | 10.2, 11.1, 9.4 | 9.7, 11.4, 10.1 |
| Offshoot, in the image | 29.5, 32.0, 33.2 | 29.0, 28.1, 32.9 |
| `runc run` 1.1.5, with the machine's network and no overlay | 122.2, 95.4, 89.7 | 73.9, 77.5, 78.7 |
| bubblewrap 0.12.0, with an overlay in memory | 19.8, 19.4, 21.3 | 19.9, 21.6, 21.0 |

A whole command, with all of the engine's work, takes 0.24 to 0.42 of runc's time. The image adds about 20 ms, which is what
bubblewrap takes. So our own namespaces are no faster than bubblewrap, and they were chosen for other reasons: no second
program must be installed, and an attempt's steps and services must enter one overlay, for which bubblewrap has no call.
In an earlier trial crun refused this machine's hybrid cgroups, and libcontainer wanted a group at the top of the hierarchy.

A *keeper* process makes the namespaces, and each command enters them between fork and exec.

- The guard doesn't mount, because a slow disk would then delay the kills that leases rest on.
- The engine can't: it has threads, and it hides its memory, after which a fork of it may not write its own `uid_map`.
- There is no PID namespace yet. So tags, leftovers and signals work as for any command, and an image isolates nothing.

`sh` calls `offshoot` for `eval` and `source`, by `/proc/$PPID/exe`. That needs the machine's C library, so the program, its
loader and its libraries are mounted at `/.offshoot`. Only Kubernetes needs a static build.

## Layers

Each layer is unpacked once, and overlayfs stacks them, so images share their bases. One flattened tree for each image would
need no whiteout marks, but would store a base once for each image. It wasn't built. Root and ordinary users both mount with
`userxattr`, so there is one format.

## Digests

Cached results are looked up on the root before any engine starts, so the root pins tags. The core asks its driver, journals the
answer, and holds commands and requests for engines until then. Only the orchestrator knows whether a name is an OCI image at
all, since a script may take it for a cloud's disk image. So its `welcome` says that.

## A damaged store

A layer was checked only when it was pulled. A model removed and changed files in the store, and the commands' wrong results were
cached under the image's digest, where they outlived the store. The store is in `~/.cache`, which people and cleaners delete.

Hashing every file's content at each use would read the whole image, and wasn't built. Nor was a walk for each command, which would
cost more than the container. So each engine walks a layer once and compares a hash of its metadata, and each attempt ends with
one `stat` for each layer. A file that is changed deep in a layer goes unseen by an engine that has already checked it.

Twenty engines, one after another, each ran `true` in an image of 30,000 files. Timed in turn, with a debug build at a load of about 70,
that took 3.4, 2.8 and 2.7 s without the walk, and 6.0, 5.3 and 5.6 s with it. So an engine's first command in a large image misses the
aim, and later ones don't pay.

## The cover

Overlayfs takes a folder's mode from the highest layer, even one whose archive only implies the folder, and lists whiteouts in a folder
that only one layer has. Unpacking each layer in view of those below would mend both, but images could then share a layer only if they
shared all below it. Mending at each container's start would cost each command. Neither was built. So implied folders are marked, and
each list of layers gets one more, made once, that repeats just those folders.

## Many hosts

Sixteen hosts pulled each layer sixteen times. They now pass its archive along the lines that trees use, and a test with sixteen
hosts saw one pull. Only the last option was built.

| Option | Why not, or why |
|---|---|
| The root pulls, and serves | Every layer would cross its link, and it needs no login for a name with a digest. |
| Pass unpacked layers as trees | A digest is that of the archive, so the receiver couldn't check them. Listings have no owners or whiteouts. |
| The hosts' agents serve each other | It would serve runs that don't overlap, but needs ports and keys of its own, and a rule for who may have what. |
| A run's engines pass the archive | Chosen. The run's keys already say who may ask. |

The archive that is checked and unpacked has no name, so damage to the store can't come between the two. The store gets a copy, only
for other hosts. That copy has a stamp, since a damaged one would send every follower to the registry for as long as it was kept.

## Left open

- `oci-client` reads a token, and the error that it gets for a blob, into memory whole.
- After an upgrade has replaced a running host's program, each container gets a copy of it, until the host restarts.
