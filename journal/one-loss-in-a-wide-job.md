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

**Each chunk that a reader may ask for is on this engine, is acknowledged, or has a record.** From half of the lineage's share on, the oldest items' chunks are
fetched, and at the full share the join waits. Paging the records would only have moved the cliff, since going back puts every later one in memory.

That alone changed nothing: 1,253 of 1,300 builds ran again at 64 MiB. A lost chunk took its whole page of the spool, and a page of references spans hundreds of items.
With holes in pages it was 54.

A crowded shelf takes later items as bytes, which are too many for a transcript. So then all earlier items come home too.

## The width

A lost item is parked, like one that has waited for its sink, so memory and the spool go to the item that it waits for. That wasn't enough: in 1 of 1,500 seeds
the later items of a search waited to hear whether they were needed. So the last of them gives way if none has worked for a lease. Giving way at once would need no
timer, but would cost a running command with each loss.
