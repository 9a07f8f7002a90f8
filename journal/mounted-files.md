# Mounted files

## The problem

Four workers that each encoded their part of one film in a bucket were each sent all of it, through the root: 3.9 times the bytes
that ffmpeg read, with the first chunk at 12.2 s. ffmpeg on a signed URL moved 1.2 times, and had a chunk at 1.4 s.

## Where the mount is

Only the last of these was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A mount in the machine's namespace, which the guard removes | An engine and its guard can be killed together, which leaves a mount that answers `ENOTCONN`. |
| A detached mount, reached through `/proc/PID/fd` | `realpath` gives a path that doesn't exist, and sandboxes can't see it. |
| Links from the working folder into a mounted one | `find -type f`, `tar` and `cp -a` would treat them unlike the files of the fallback. |
| One bind mount for each file, over a stub, in a namespace of the attempt's own | Chosen. Nothing has to clean up, and a container is just another namespace. |

The engine sees only the stubs. So files that it will collect itself are fetched whole, and their folders are pinned, or a command
could rename a stub into reach of `keep`. An ordinary user would need a user namespace, which changes what a command sees of owners
and breaks `sudo`, so such engines fetch whole.

The thread that binds the files waits for answers from its own process, and no signal ends such a wait. It first drops its
descriptors, or a killed engine would keep the device open and wait for itself.

## The server

`fuser` 0.23 takes a thread and a buffer of 16 MiB for each mount, against a promise of 64 MiB for the engine. Five requests are all that
a flat read-only folder needs, so they are answered by a task, from a buffer of 8 KiB. The list of files is on disk, and a file's
inode number is its offset there.

## Failed reads

The plan was to answer `EIO` and then discard the attempt. But between the two, a command can declare a truncated file for `emit`, or
save a checkpoint. So the read gets no answer, and the command is stopped. An engine that can't reach the bucket can't move the
step to the root as `_fetch` does, since its input would then differ between attempts. It asks the root for each range instead.

## Read-ahead

A window that doubles, as the kernel's does, wastes its whole length at each seek: 16 MiB on parts of 30 MB would be 1.5 times. So the
distance is a share of what has been read. Bytes fetched over bytes read are then at most 1.2 from 12 MiB on.

## Measured

A film of 488 MB, four workers on links of 400 Mbit/s, a debug build on a busy machine, three runs of each in turn:

| | Seconds | First chunk | Bytes over those read | The root's link |
|---|---|---|---|---|
| `mounted` | 8.3, 8.7, 8.5 | 1.9 to 2.1 | 1.10 | 3 MB |
| ffmpeg on a signed URL | 7.5, 7.3, 7.1 | 1.7 | 1.19 | 3 MB |

The guess was that the read-ahead was too short. It was wrong: with a release build on 32 nearly idle cores, most of the gap is gone, and more
read-ahead only moves more bytes. Each setting was run once, and the signed URL three times.

| Distance ahead, for N bytes read | Least block | Seconds | Bytes over those read |
|---|---|---|---|
| N/2 up to 2 MiB, or N/12 (kept) | 256 KiB | 5.1 | 1.09 |
| N/2 up to 2 MiB, or N/7 | 256 KiB | 5.0 | 1.14 |
| 4N up to 2 MiB, or N/7 | 256 KiB | 5.2 | 1.19 |
| N up to 4 MiB, or N/7 | 512 KiB | 5.2 | 1.16 |
| 4N up to 4 MiB, or N/7 | 256 KiB, 1 MiB | 5.3, 5.2 | 1.22, 1.19 |
| A signed URL | | 4.9, 5.1, 4.8 | 1.13 to 1.17 |

Seven runs of each in turn then showed no difference beyond the noise. `mounted` took a median of 5.23 s (5.13 to 6.31), and the signed URL
5.31 s (5.09 to 5.97). Their first chunks came at 1.23 and 1.20 s.

The first version read the list of stubs from inside the namespace. A container has no path to it, so every image fetched whole.
