# Keeping up with 10 Gbit/s

## The problem

On links of 10 Gbit/s the engine's own work is the limit. 1 GB needs 0.82 s on such a link, and five commands in a row took 2.7.
Profiles showed two causes. BLAKE3 ran under the engine's lock, for the input and the output of every command. And the chain wrote
3.75 GB to spools, for which the kernel's clearing of new pages alone was 36% of all CPU in one profile.

Figures are medians of three runs in turn on 32 idle cores, with the worst in brackets. Every answer was checked.

## Hashing

| Option | Verdict |
|---|---|
| A thread for each long stream | A prototype gained a third. Hundreds of commands would mean hundreds of threads |
| A job, whose result the core waits for | Every end of an input or a command would get a state more |
| A queue that any worker may drain, and that the core drains itself if it needs the result or 8 chunks wait | Built. No protocol changes |
| Stop hashing a command that is fast | Rejected: `tar x && make` is fast at first, and a fast producer must be reused for its slow reader to be |
| Stop hashing what no later run can reuse | Built. A command with no input always runs again, and so does all after it. One bit of the provenance says so |

The CRC of a command's output moved out from under the lock too. A file of 2 GB through a remote `cat`, which only these two moves
affect, went from 2.46 s (2.74) to 1.53 (1.53). That is 1.34 and 0.76 of a bare TLS program. Its CPU rose from 4.95 to 5.29 s/GB,
about 1.5 times the bare program's. That command can be reused, so both hashes remain.

Nothing was changed in the copies or the cipher. [Earlier tries](data-path.md) at those gained nothing.

## Spooling

| Option | Verdict |
|---|---|
| Drop retained data whenever the disk is behind | Rejected. A busy moment would cost an hour's build, or a built-in's 6 GB of progress |
| Keep only a tail | No use to a command, which reads again from its start |
| Don't keep a fast stream whose only reader is a command | Built: `streams/fleeting.rs` |

That reader starts again anyway, and its producer then runs beside it. The first threshold was 200 MB/s. On a busy machine it was never
reached, since spooling itself held the stream to 140. It is now 100 MB/s, over 64 MiB at least.

| 1 GB through five commands | Before | With this and the hashing |
|---|---:|---:|
| GB written to disk | 3.74 | 0.03 |
| Seconds on loopback | 1.92 (2.50) | 1.19 (1.81) |
| With spool disks of 250 MB/s | 4.23 (4.68) | 1.14 (2.61) |
| On links of 10 Gbit/s | 2.73 (2.93) | 1.46 (1.70) |

By itself, on a busy machine and in one run each, the rule took the chain from 36 to 20 CPU-s. Files, the items of an `each`, and
streams that built-ins or several steps read are spooled as before, and a slow disk still holds those back.

A death costs no more time. With the second of two commands killed at 30% of 4 GB (`kill-second-command`), it added 1.98 s (2.24) to 6.51
before, and adds 1.88 (1.90) to 4.38. A producer that has ended by then needs a new engine, which wasn't timed.

That row redoes about 115 MB more than 0.2.0. The figure is the most that any one stream carries again. The streams before the lost command
now count, and they were ahead of the sink. It doesn't grow with the stream:

| Stream | MB at the sink when it stalled | MB redone beyond that | The same in 0.2.0 |
|---|---:|---:|---:|
| 2 GB, three runs on a busy machine | 611 to 638 | 114 to 131 | 0 |
| 4 GB, four runs | 1,244 to 1,285 | 97 to 116 | 0 |

In those four runs a death added 2.18 s against 0.2.0's 2.24. One added 7.1 s, as one had before, and the guess was a timeout. But its
sink never waited over 0.19 s, and the others' 0.19 to 0.23. It was the row's first run, which writes its output to memory that nothing has touched.
That is the likely cause, and wasn't confirmed by letting 0.2.0 go first. 20 GB weren't timed.

## Scatter, fan-out and shuffle

Only the hashing bears on these. On 10 Gbit/s:

| Seconds | Before | After | The links' floor |
|---|---:|---:|---:|
| Scatter, 1 GB | 1.49 (1.71) | 1.21 (1.54) | 0.82 |
| Fan-out, 0.5 GB | 1.02 (1.03) | 0.85 (0.86) | 0.41 |
| Shuffle, 1 GB | 0.87 (0.88) | 0.81 (0.84) | 0.20 |

In the last two a command writes files, they travel, and only then does a command read them, so the floor is one of three phases.
The shuffle dirties 3.8 GB of page cache, of which its commands' files are 2. Spool pages have [since](main-job.md) come to point into kept files.

Against the better of warm Ray and Dask, a build without link-time optimisation took 0.92 of the time for the chain, 1.03 for the
scatter, 0.67 for the fan-out, 2.21 for the shuffle, and 1.52 from S3 and back.

## Trees

Half of a tree's round trip came after its command, in a commit on one thread. Files are now claimed in order, and then prepared on up
to 8 threads. The last look at all outputs is shared too. A tree's renames stay in order, since a
playlist must follow its segments.

30,000 small files there and back, in memory, went from 4.08 s (4.57) to 2.72 (3.28), with `tar` at 1.4. The count of system calls is the
same. Publishing without a look at the staged file was rejected: the naming mark would already have moved, and a later root
would take a lost file for one that a reader had removed.

The same for the files of many `write` calls gained nothing, and was taken out again. Commit 1c0d28b8 has it. 10,000 calls took
4.56 s (4.62) without and 4.43 (4.85) with it.

A later profile still had over half of the round trip in the commit. Two changes were made together. A thread remembers the last
folder that it prepared a file for. And a plain file whose name is free takes only its mark and a rename that refuses to replace, in
turn: the looks before and after are shared among threads. That is 2 system calls in turn, where there were 7.

| There and back, without link-time optimisation | Before | After | `tar` |
|---|---:|---:|---:|
| 30,000 files in memory | 2.48 (2.60) | 1.98 (2.02) | 1.27 |
| 10,000 on ext4 | 1.56 (1.58) | 1.49 (1.50) | 0.85 |

The gain on disk is within the noise. A file still costs 186 µs of CPU against `tar`'s 59, in phases that can't overlap: the source
is hashed, sent and laid out, the result is staged by one thread, and then it is prepared and renamed. Not built: staging a tree
in its own shape, so that a new folder takes one rename.

The files of many `write` calls are now shared among threads after all. A commit has about 25 of them, and a share had at least 32,
which may be why the first try gained nothing. With shares of 8, 7,000 calls take 2.81 s (2.83) against 2.94 (2.98), for 30% more CPU.
70,000 took 42 s against 48, in one run each. Each call still has an `fsync` of its own, and nearly a new thread for it. Starting
its writeback early showed no gain in a small script, on a busy disk.

### Staging ahead

The thread that stages took 32 µs a file on a busy machine, of which 12 went to creating and labelling it.

| Option | 30,000 files there and back in memory, five runs each | Kept |
|---|---:|---|
| None | 1.84 (1.91) | |
| Another thread makes the next files, empty | 1.70 (1.77) | Until [batches](staging-in-shape.md) |
| And another walks the command's folder ahead of its reader | 1.70 (1.74) | No. Commit c1ee9593 has it |
| Other threads write the bodies too | Not built: a saved state would describe bytes that may yet fail to be written | |
| `tar` | 1.33 (1.41) | |

That is 1.28 of `tar`, for 188 µs of CPU a file against 62. It wasn't timed on a quiet disk. A file takes about 45 system calls. In that profile the
commit's own thread needed 26 µs for each, of which the rename was 10, and staging without the creation needed 20. The commit can't begin before the
command's last file is staged, and the target of 0.8 allows 35 µs for everything.

## Printing to a pipe

`pipe-disk` took 11% more CPU than in 0.2.0. To know exactly what a pipe has taken, the root had come to poll and write for every 4 KiB.
One `pwritev2` with `RWF_NOWAIT` now takes what fits of 64 KiB. Making the pipe non-blocking would change it for other programs too.
Where that call is refused, the pieces remain. The row gives 0.59 GB/s (0.56) against 0.2.0's 0.48 (0.45), for 3.37 CPU-s/GB against 3.41.

## Small objects

150 objects took 18 s to write to a store 50 ms away, and the guess was that they went one at a time. The requests' times showed 32 at
once, after a first part that took 13 s. A new SeaweedFS takes that long over its first object of some size, also from `curl`. Its
master waits 15 s from its start for volume servers. Once that is over, the 150 objects take 3.2 s.

Version 4.18 takes one object at once, and stalls on the second. Neither `-master.raftHashicorp`, `-filer.saveToFilerLimit` nor growing volumes
first shortens that. Version 4.09 is ready in 2.6 s, and took the 150 objects in 5.0 s against 18.0 on a busy machine. But 6 of the 127 tests
that need a store fail on it, among them those of empty folders and of racing roots. So the tests keep 4.18.

There was a real case beside it. A sink waited for the store after each file if less than a chunk of its input was unread, which is
always so for locators. It now goes on while a later file or item is whole. 150 results of a pool took 9.1 s against 15.5, in one run
each of debug builds on a busy machine. An object still takes 7 requests, or up to 12 from another engine.

## One object from many engines

Its bytes [crossed the root](unfinished-uploads.md#joined-objects), so `one-object-4` took 38.6 s where 0.2.0 took 7.2. Only the last of these designs was built.

| Design | What stands against it |
|---|---|
| Hidden objects under a customer's key, copied in as parts | It needs HTTPS, such keys, copies of parts and unequal parts |
| Each item learns its offset from the root, uploads its whole parts, and sends only the ends | Its result is perishable and never settled, so a root's death repeats every encode. An item that comes again with another length voids all after it |
| The sink looks ahead at references, and has their holders upload the parts that lie within one | The best: recovery is unchanged. It needs a window over many items, and a new exchange on the shelf |
| Unfinished uploads at hidden keys, which the sink completes, copies and removes once its input has ended | The store writes each byte twice, and the copies overlap with nothing. A piece can be read for a moment, but only when the whole is approved |

It takes 7.94 s (8.22 the worse of two), and the root's link carries 0.001 of the payload. The floor is 5 s.

Taken alone, it would have made every joined result perishable, so that a root's death repeated an hour's encodes. So only a result
that gives 5 MiB within 3 s goes this way, and few of those would be settled anyway. The root journals each step's first choice, since a
replay must give the same bytes. The core tells a locator from a result that can be settled by its fixed length.

Parts of one size would mean reading and sending again one part for each piece. Instead the root allows pieces only on stores that are known to take unequal ones.

## From S3 and back

This wasn't changed. 512 MB take 0.82 s (1.27) against Dask's 0.48. The engines use 8.9 CPU-s/GB against 2.9, and the store 18.6
against 12.6. The peers make one `GET` and one `PUT` for each object, eight at once. We pass four at once through `cat`, in about 25
ranges and 6 signed parts each. On a busy machine, SeaweedFS took 0.45 CPU-s to serve 128 MB in ranges and 0.22 whole, and the same for
parts as for whole puts. Ranges of 4 MiB left 0.38. One long `GET` would suit this store, but not a distant one, where a connection is slow.

In one profile of the engines on a busy machine, the kernel's clearing of new pages was 23% of their 8.1 CPU-s/GB. SHA-256 for the parts'
signatures was 10%, BLAKE3 8%, and `cat` itself 8%. Without all of those they would still use more than the peers.
