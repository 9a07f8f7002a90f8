# A store of trees on each host

## The problem

Three shards needed 60,000 small files and 190 MB of tools. With 20 files changed, a later run moved all 590 MB again, and took as
long as the first. rsync to a kept folder, with a hard-linked copy for the job, moved 4 MB in about 60% of the time. Sending less
isn't enough: making and removing 60,000 names takes most of rsync's time.

## Options

| Way to give a command its files | Why not, or why |
|---|---|
| A folder of blobs by hash, copied out | 2 to 3 s for 50,000 files, and a first run writes everything twice. |
| The same with hard links | 0.8 s, and 0.7 s to remove. A command could write to the store. |
| An overlay on a kept tree | 5 ms, but it needs the right to mount, renaming a lower folder gives `EXDEV`, and damage to the store reaches a running command. Seeing damage takes a `stat` of each file anyway. |
| **Lend the kept tree itself, by renaming it** | Chosen. No privileges, one copy, ordinary files, and nothing in use is in the store. It costs a `stat` of each file before and after the command. |

The first three rows are from trials of the system calls alone. They weren't built.

A locator with a hash for each file would still send 60,000 headers through the streams, so a whole source is two markers. One
marker would make engines wait until the root had hashed everything. With two, a cold engine fetches while the root scans.

A listing is cut into pages where a path's hash says so, and not into one object for each folder. That gives the same sharing
between versions, and also bounds memory and shares out work when one folder has a million files.

Chunks are at fixed offsets, so a file can be filled in any order. An insertion fetches the rest of that file.

A source is not pinned. The manual already forbids changing it during a run, and a copy on the root would make first runs dearer.
An edit is now noticed more often, since no spool holds the old bytes for a late engine.

## Sources in a bucket

A listing names chunks by their content, which the root can't know without reading the bucket. Only the last option was built.

| Option | Why not, or why |
|---|---|
| The root reads and hashes new objects | They would cross its link. |
| The first engine hashes them, and tells the root | The seal would wait for a download, which a cached command never makes. |
| A chunk is named by its object's version, and only stamps guard it | Stamps say nothing of `shared` files that two commands have used, which is the commonest case, nor of files that are lent while others fetch them. |
| The same, with a receipt for each chunk: a hash of its version and its bytes | Chosen. A host can check any chunk that it has ever had, and nothing else changes. |

The root still asks for each object's metadata in each run, since a mode can change while the ETag stays.

## What went wrong

- The trace of readers took an `each` body's wires to be numbered as its node's inputs. A body over values has none for its item.
- The first reply about hashes covered the whole listing, before the earlier listing had been looked at, so every page was fetched.
  A test that counts bytes found it.
- Random damage to the store showed two writes that followed a link out of it: the folder's mark, and the file that reads the clock.
- Workers handed in their results in turn. On a busy machine each turn waited for a core, and taking 30,000 files back took 1.2 to 1.6 s.
  They may now get 32 jobs ahead.
- An engine passed a batch on only once it had all earlier ones, but replies come in any order. With 40 MB for four hosts at
  100 Mbit/s, the last command started at 8.2 s. With each batch passed on by itself it starts at 3.9 s, and with streams at 3.8 s.
- A first run of `job-release` took 17% longer than with streams, and the suspect was the fetching. A trace of each link showed that the
  sources came nearly in time, and that two packages crossed the root's link twice. A snapshot's stream ends at once, so the 5 s of
  fetching counted as the command's work, which made its output seem worth a [spare copy](settling.md).
- In the same trace the head of the line was ready 0.7 s before the others. It got 8 MB of text compressed, and its own link had had no
  queue until then, so it had no reason to compress. A reply now says at what level its sender compresses.

## A large tree

With 100,000 files, a debug build took 12 µs a file to walk, and 15 to keep the journal's lists and make the pages. Only then did the
engine begin its 22. These changes were made together, and only their threads' processor times were measured apart.

| Change | Gain |
|---|---|
| One thread lists folders, and four call `stat` and read ACLs | None in processor time, but it is no longer one thread's |
| The journal's lists have a thread of their own | 8 µs there, and 4 for the pages |
| A Bloom filter before the tables that have spilled | The kernel's part of those two fell from 3.2 µs to 2.2 |
| An engine takes its tree once the first page leaves no doubt which | Its `stat` of each file, and the comparison of the listings, run beside the scan |

## Results

The first version's times are from a debug build on a machine with two to three runnable threads for each core, so they are rough.

| Case | Result | Target |
|---|---|---|
| `python3 bench later-files`: bytes after 20 edits, back on the first branch, and after a fresh checkout | 0.23%, 0.18% and 1.8% of the first run's | 3%: met |
| 30,000 files and the tools, later runs, over rsync's time, before the walk had its own thread | 0.54 as `files`, 0.63 as `shared` | 0.5: missed |
| 200,000 files, a later run's first command | 7 to 9 s. One thread walks and one keeps the journal's lists, at about 10 and 15 µs a file | 3 s for 500,000: missed |
| A first run: 40 MB to four hosts at 100 Mbit/s | 6.0 s, and 5.9 s with 0.2.0 | 5% dearer: met |
| A first run: `python3 bench job-release` | 1.27 to 1.45 times its floor, and 1.08 to 1.19 with streams | 5% dearer: missed |

These came after the changes above, with release builds on 32 cores.

| Case | Result | Target |
|---|---|---|
| 60,000 files and the tools, three later runs in turn with rsync | 0.71 to 0.86 s as `files`, 0.89 to 0.91 s as `shared`, and rsync 3.2 to 3.7 s | Half: met |
| A first run: `python3 bench job-release`, over its floor | 1.17, 1.19 and 1.22, each beside another benchmark. 0.2.0, alone: 1.14, 1.19 and 1.15 | 5% dearer: met, at 3.5% |
| 500,000 files and 20 GB, of which 1% changes, to a local engine: the first command of three later runs | 4.9, 4.9 and 4.6 s. The first run's took 33 s | 3 s: missed |

### Where that time goes

These had 500,000 files of 100 bytes, of which 5,000 were replaced by 40 kB before each run. They are medians of four later runs in turn.

| | The scan ends | The first command starts |
|---|---|---|
| `readdir` and `statx` alone, on 1, 8 and 32 threads | 1.42, 0.18 and 0.08 s | |
| As it is | 3.15 s | 3.85 s (3.74 to 4.11) |
| Each match's hashes on four threads, eight that `stat`, and pages decoded ahead of a tree's move (1a38467d, reverted) | 3.39 s | 4.09 s (3.97 to 4.53) |

So the disk's calls aren't the limit, and the engine adds only 0.7 s. On a busy machine, a profile gave 2.9 s of processor time to the one thread
that keeps the journal's lists, by which a changed source is noticed: 0.8 s in copies, 0.7 in hashes and 0.6 in tables. The walk's four threads
had 4.7 s together, and the pages 1.4.

The guess was that taking the hashes off that thread would halve the scan. It was slower in each pair. Its stage's time rose to 3.4 s, of which
1.4 s went to switching threads and allocating. A record for each page in place of each file would remove most of that stage, and wasn't tried.

## Not built

A tree isn't lent to an engine with a file system
of its own, since a rename can't reach that.
