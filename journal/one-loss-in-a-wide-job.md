# One loss in a wide job

## The problem

One killed builder could hang a job of two stages for good, fail an unrelated `once` command, or run 8,000 finished builds again.

## Why the simulator missed it

| Bug | What it lacked |
|---|---|
| The restart of `main` | Its `each`es have a few items, and the fault needs a reader that is over 64 items ahead of the lost one. That item's log must also be short enough to be joined again at once. With 40 items, 372 runs never met it. With 120 and a log of 15 bytes, the first did. |
| The hang | No run of it ever started `main` anew. A story can now have an engine take back acknowledged data. |
| Forgotten lineage | Its check of bystanders was off whenever memory was scarce. It is now on. |
| The width | A story excused it. |
| The full pool | A fresh engine always came, with a free slot. |

## Going back

**A wrong guess.** By reading, the `each` seemed to go back to an item behind a commit. A trace of a real run showed otherwise. It went back to item 703, with 25
acknowledged. The log's sink then differed at item 704, found no barrier, and went to offset 0.

| Option | Verdict |
|---|---|
| Keep more barriers | It moves the cliff. |
| With no barrier, go to where the stamp last changed | Taken. Marks are never forgotten, and every step back is checked again. |
| Have the `each` roll its readers back as it goes back | Taken too, unless it may give the old stamps again. Otherwise a reader that is ahead lets go of what it is about to need. |
| Have a guest wait until a reader asks for a chunk that it has been sent | Built and dropped. No story could make a loss cross a commit, since word of both comes by one link, in order. |
| Restart only the sink's group, in place of `main` | Not built. |

## Lineage

**Each chunk that a reader may ask for is on this engine, is acknowledged, or has a record.** From half of the lineage's share on, or [later](bugs/many-builds-come-home.md), the oldest items' chunks are
fetched, and at the full share the join waits. Paging the records would only have moved the cliff, since going back puts every later one in memory.

That alone changed nothing: 1,253 of 1,300 builds ran again at 64 MiB. A lost chunk took its whole page of the spool, and a page of references spans hundreds of items.
With holes in pages it was 54.

A crowded shelf takes later items as bytes, which are too many for a transcript. So then all earlier items come home too.

## The width

A lost item is parked, like one that has waited for its sink, so memory and the spool go to the item that it waits for. That wasn't enough: in 1 of 1,500 seeds
the later items of a search waited to hear whether they were needed. So the last of them gives way if none has worked for a lease. Giving way at once would need no
timer, but would cost a running command with each loss.

## Figures

One trial each, on debug builds and a machine with a load of about 100. So the counts mean something, and the times little.

| Trial | Before | After |
|---|---|---|
| Two stages of 3,000 items, with a builder killed every 100 commands | `main` started anew twice, and hung | Right, after 76 kills |
| One kill at 1,300 of 1,500 builds, at 64 MiB | 783 to 1,056 ran again | 54 |
| One kill at 3,500 of 4,000 builds of 20 kB, at 64 MiB | | 29 ran again, and the root's peak was 44 MiB |
| One kill at 7,000 of 8,000 such builds, at 96 MiB | | 21 ran again, and its peak was 76 MiB |
| No fault, 1,500 builds and 100 packs, twice each in turn: the root's processor time and peak | 6.4 and 3.6 s, 169 and 159 MiB | 4.6 and 4.5 s, 172 and 165 MiB |

8,000 builds of 100 or 300 kB at 64 MiB didn't get as far as their kill, before or after. From about 2,000 on the root is swamped by items that return their
files, or short of memory, which are [finished-items-swamp-root](bugs/finished-items-swamp-root.md) and [saved-log-stalls-wide-link](bugs/saved-log-stalls-wide-link.md) by their
profiles. A narrowed width used to hide part of that: with the log saved, no command now ended for over 30 s in two trials, where the old build crawled at 4 a second.
That standstill was [starved-stream-moves-by-ticks](bugs/starved-stream-moves-by-ticks.md).
