# Bounded memory without deadlock

## The problem

Bounded queues deadlock a correct program when one reader of a fork waits for the other. The first design drained a
waiting treatment's inputs "while nothing that could unblock it moves", which needs a stall detector across engines.

## What was built

Every test is local. A full pipe drains to the spool when another reader of its producer is starved and the slow reader
has stood still for 20 ms. Past half the quota it goes on only if the slow reader is *stuck* (waiting for another input),
which is one bit in each credit message. At the quota the slow reader's data is dropped and made again, or the run ends as
`over_limit` if it can't be.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Equal shares among flowing pipes are enough | The first hand-offs of a storm took 2 MiB windows before the rest arrived. The root reached 233 MiB with 300 items of 8 MiB, and 560 with 2 MiB items | Pending hand-offs count as flowing: 97 MiB with 8 MiB items |
| A pipe that has ended takes no share | Spooled item bodies were sent with 4 MiB windows each: 528 MiB, and 2,210 MiB at full size | They count while a slot has unread data: 251 MiB |
| Pages may use whatever memory is free | That 251 MiB | Pages that are read back get a quarter of the buffer: 153 MiB |
| Counting a slice's length is near enough | Small slices of spool pages kept 256 KiB allocations alive: 137 MiB under `--memory 64MiB` | Small parts are copied, and pages shrink with the share: 50 MiB |
| Draining can wait for free memory | Other pipes held it, and a starved reader waited for ever | A starving pipe can always drain through its reserved share |
| A page may be unloaded whenever memory is short | The page itself used up its reader's room, so it was loaded and unloaded for ever | A reader keeps the room that it had before it waited |
| Recomputing always ends | Two readers can undo each other's progress | 64 overflows of one pipe, or 4 if a command must rerun, are `over_limit` |
| A window should grow whenever credit runs out | On loopback it grew to 28 MiB a hop, and a kill redid up to 243 MB | It grows only as far as the measured round trip needs: 124 MB at worst in the same test |

The figures are the root's peak resident size in single runs on a heavily loaded 32-core machine.

## What still grew

A second pass looked for anything that grows with the size of a run. Figures are the root's peak, in single runs on a
heavily loaded machine.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| 3,000 items on one engine | Workers that waited for the core's lock looked blocked, so more were made. Each step kept 80 marks, and a slow turn made all of them mark again | Waiting for the lock doesn't count. Past 256 steps each keeps 8 marks, spaced by their distance from the newest | 283 MiB, 2,378 threads | 177 MiB, 29 threads |
| A slow disk | A retained stream was held back only by its readers, so what they had passed piled up. One simulated seed in a million showed it, 10% over the bound | It waits while the buffer is full and pages are being written | No bound | Under 64 MiB with a disk that hangs |
| A long stream through `each` | An item ran ahead into the spool even when only a slow reader held up the ones before it. The peak was the unluckiest of all items, so it rose with their number. It looked like a leak, but live memory was flat | Only items behind a running one run ahead, and twice the width may wait for a reader | 67 MiB at 200 GB, 50 at 2 GB | See `long-stream` |
| 300 waiting pieces of one stream | The tail of each was a slice of a whole read, three times what was counted. The first guesses, the allocator's slack and pages queued for the disk, explained little | The more engines are awaited, the less stays in memory | 70 MiB | 43 MiB, after 57 in the first second |
| Millions of files | 18 bytes for each written path and up to 8 for each match of a glob | They go to sorted runs on disk | 49 MiB at a million | 27 MiB, flat to 2.1 million |
| Items that each save a file, with their results read | Each is remembered, at up to 3 KiB, in case the results are needed again | A limit, and `over_limit` | 102 MiB at 33,000 under `--memory 64MiB` | Refused past 8,192 |

Forgetting those items was tried where they hold only built-ins, since a finished sink can compare what it is given
again. It stayed at 27 MiB for 36,000 items. But a sink then starts below what it has acknowledged, which the simulator
forbids and caught in 10 of 10,000 seeds. The store now pages to disk instead, as below.

An engine that ran short of disk used to move its work every time. Work that fills any disk it gets moved six times in
one test, and restarted its command each time. Now it moves once.

# One budget

## The problem

Only streams were counted. With the limit at 256 MiB, 300 hand-offs that each compress a megabyte took the root to
745 MiB, and 80 items that read one table took it to 611 MiB. A recursion that branched had no bound at all.

## Options

| Option | Why not |
|---|---|
| Admit an item only if its worst case fits | Any `lines` may hold a 16 MiB line, so the default limit would allow about four items |
| Make every built-in wait for its memory | Those that hold memory wait for an engine, and the engines go to those that wait for memory |
| Take memory back by starting the youngest item again | Commands would run again with no fault |
| Count with an allocator of our own | It misses Zstandard's tables and the heap's holes, tells only afterwards, and the simulator couldn't replay it |

## What was built

There are two kinds of memory, because only one of them can deadlock.

- What a step takes while it runs comes back by itself, and what a built-in has gathered can go to a file. A step that
  waits for these always gets its turn. `Treatment::memory` declares them, and `Treatment::shed` frees them.
- Frames, decoded values, a fold's result and a decoder's window can't be freed on request. Later items stop at half of
  the limit for these, and each level of first items gets half of what is left of a further quarter. The oldest work
  never waits for later work, and fails by name at the limit. A later item that holds an engine or a slot gets some of
  the reserve if nothing has moved for a second, since older work may be waiting for that place.

A charge is a value that lies beside what it stands for, so no rollback or failure can forget to give it back.

The store of checkpoints is a sorted map whose leaves go to files, in the journal's own format. So the journal is
rewritten from those files, and replayed, a record at a time. This is the one place where the core waits for a disk.
Doing it by messages would have made every look-up of a checkpoint a wait.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Counting what is in use is enough | The storm had 127 MiB in use and 122 MiB of holes in glibc's heap: 272 MiB resident | Past five eighths of the limit, buffers get mappings of their own and the holes are given back. What is still uncounted comes off the budget: 172 MiB |
| A step can ask once it has seen its input | While it waited, its page went back to the spool, for ever. 18 of 400 simulated seeds failed | It asks first, and keeps the answer while the page is read |
| Steps should take turns in the order of asking | 1,572 items were all half done at once, in steps of 4 KiB: 90 s, against 8 s with ample memory | Older items go first, and a busy, crowded engine starts no more: 6 s |
| A message is as large as its contents | A growing vector had twice the room, and was kept until it was confirmed: 36 MiB for ten values of 1.8 MiB | Large ones are cut to size, and a hand-off's own values count twice |
| Pages grow with the spool, so their index stays small | 300 commands sharing 8 MiB of buffer wrote pages of 12 KiB. The heap grew for as long as data flowed, and with the guard one run took 64 MiB of 64 | Past a number of small pages, those that are only retained are dropped. The storm went from 54 MiB and 90 s to 49 MiB and 76 s. With 16 MiB a command it stays at 47 MiB |
| The guard is small | It mapped the loader's tables too: 10 MiB in the development build | Every process drops them as it starts: 7.4 MiB |
| Aiming 4 MiB lower leaves more room | The peak fell by 1 MiB at most, and the storm took over a quarter longer | Unchanged |
| Letting go of code five times a second lowers the peak | The usual 22 MiB became 15, but bursts still reached 23 | Once only. Ten times a second was no better later: the budget took the room, and a burst then gave 62 MiB |
| The code's share is the same on every machine | Linux maps a whole folio for each page that is used, and a binary that was copied has larger folios than one that was linked: 37 MiB with the guard, against 30. The storm of commands took 61 MiB on one machine, and failed on another | Near the limit the code is cut into mappings of two pages. With 11 MiB left for the guard, a copied binary went from 67 MiB to 54, or to 58 with four pages |
| A scan of `cache_folders` holds little more than its result | It held four lists of all files at once, and the hashes twice more as it saved them: 64 MiB for 40,000 files | It hashes in batches, and streams what it saves |

## Results

Single runs of the development build, on a heavily loaded 32-core machine. Its code alone is 23 MiB of each figure.

| Case | Before | After |
|---|---|---|
| 300 hand-offs that each compress, at 256 MiB | 745 MiB | 172 MiB |
| 1,000 items that read a table of 50,000, 80 at a time | 611 MiB, 23 s | 47 MiB, 0.4 s |
| 30,000 items behind a slow first one that has an `each` of its own | 34 s | 7 s |
| `keep_going` after one failure, at 64 MiB | 52 MiB at 10,000 items | 31 MiB at 10,000, and 36 at 70,000 |
| 70,000 saved items from an unrepeatable command, at 64 MiB | Refused past 8,192 | 37 MiB |
| 2,000 items on a pool that are given one list of 50,000 | 16.6 s | 0.3 s |

A program that is short of memory pays for it: the random programs of `checks/memory` take up to 13 times as long as
with 2 GiB, where they hold up to 1.3 GiB.

## Indexes

Three things grew outside the budget: see [indexes-still-grow](bugs/indexes-still-grow.md). The paths of started `once` commands now
go to disk as checkpoints do. The indexes of leaves and of pages are charged as tables, so they shrink the other limits and at last end
the run by name. A second level of leaves would lift that end, but it takes millions of saved items to reach it in the least memory.
[Stamps](bugs/stamps-grow-with-retries.md) still grow, with retries and losses.
