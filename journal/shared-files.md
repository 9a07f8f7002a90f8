# One copy of a large input on each engine

**The problem.** Every item was given its own copy of `files`. The chunks crossed the link once, if the engine's spool
still held them, but they were written out again for each item.

**How does an item know that the copy is of its stream, without reading it?**

| Design | Verdict |
|---|---|
| Digest the stream first, and pass that to the items | Nothing starts until all of it has been read once, and the compiler must move the digest out of every `each`. Not built. |
| Have each item skim the stream's references, and compare the end | No names are needed, but small files travel whole each time, and the owner must hold all of it. Not built. |
| Name the stream, and have later items seek its end | Chosen. A seek by offset and digest is what a resumed step does, so a build that is made anew rolls them back with no new rule. |

The cache's digest is remembered in the same way, or 700 items would hash the source 1,400 times. A stream that is made
inside an item has a name of its own, so writing one straight into `shared:` there is refused.

**Writing.** Symbolic links change what `find`, `tar` and `keep` see. A read-only mount needs rights that a container
lacks, and an immutable file can't be linked. So they are hard links without write permission, which root ignores, and
they are checked after each command. Who made a change can't be told, so it ends the run, and isn't a step's failure.

**Measured**, with four engines on one busy machine, their folders in memory, and each item reading 100 KB of 524 MB:

| Run | Seconds | CPU seconds | Over the links |
|---|---|---|---|
| 40 items, `files` | 8.4, 9.0, 7.9 | 43 to 44 | 2,106 MB |
| 40 items, `shared` | 3.3, 2.7, 2.6 | 11 to 13 | 2,103 MB |
| 700 items, `shared` | 5.6 | 24 | 2,104 MB |
| The same with `cache: true`, missing and then hitting | 7.8 and 1.5 | 29 and 2.5 | 2,104 and 0 MB |

**What failed.** With a source of 419 MB and a spool of 60 MB, 4 of 700 items ended in 25 s. Queued items had yet to seek,
so they held the stream's start, and it crawled. Readers that haven't begun now hold nothing of a cheap source that
outgrows the spool, and the same run takes 4.9 s.

**Left.** An engine also keeps the chunks in its spool, for other engines to fetch, so it may hold the files twice.
