# Editions: a remade build takes back only its readers

## The problem

In [the main job](main-job.md) each pack takes its files with `built.files | filter(...)`. When one lost build was made again, its `each` took the stream back, and the packs' `each`
started again from its first item. On 20 hosts with nested pools and a fault every 25 s that gave 3.38 times the limit, and one product's 40 packs started 177 times.

Three things were wrong, and each alone would have kept most of the cost:

1. Every pack rested on the whole stream, by its stamps.
2. No pack could start until the lost builds were done, since a filter needs the stream's end.
3. Every lost build after the first was made again, even if its pack had long finished. That pack then had to run again too.

## Options

| Option | Verdict |
|---|---|
| Give a filter's output the stamps of the files that it took | Not built. It is the only one that would outlast the engine. But settled data must have the same stamps in every replay, and a replay of the stream from its copy doesn't know its items. It also leaves the second fault. |
| Have a filter read the new stream again, and keep its output if that agrees | Not built. A finished item is unfinished meanwhile, so the `each` goes back to it, and the outputs of later items are gone by then. It leaves the second fault too. |
| Rest on the list of names, and on the items that were read | Not built. A file's record has its size, which varies with its bytes. And each item would note every maker that it read, which is a product. |
| **Copy the stream, carry on with the copy, and compare at the end** | Chosen. Nothing inside an item changes, and nothing new is sent or stored. |

An *edition* holds the stream's references and shares its pages, so it costs no data. Each joined item leaves only the captured values of its filters. At the comparison those are tried on the old and new
headers of the items that ran again. So other names take back only the items that they match.

An attempt at an item is known by its last checkpoint's position and provenance. The same bytes from another attempt still take its readers back.

The rule that keeps attempts apart is that the packs' `each` has no checkpoint and doesn't finish until the comparison is done. Whatever can't be told takes all items back, as before.

Lost chunks that no item has asked for are joined again as *holes*. Since the builds' records are kept while a pack may yet run again, the same serves after the last pack has ended, when all files have been let go.

## Figures

**The simulator** ran the main job at full size in virtual time: 400 builds and 160 packs of 9.3 s on 80 slots, with known lengths, second copies, and four engines vanishing every 25 s. In "before" the
filter waits for a value, which rules editions out. Each has 24 seeds. With no fault, nested pools take 1.28 to 1.47 times the limit.

| Shape | Time ÷ limit, median / worst, before | After | Packs run again in all runs, before | After |
|---|---|---|---:|---:|
| One pool | 2.00 / 3.48 | 1.71 / 2.89 | 1,363 | 68 |
| Four nested pools | 1.88 / 3.17 | 1.73 / 3.09 | 374 | 215 |

Four nested runs have 156 of those 215.

**Real processes,** on debug builds and one busy machine, with commands that sleep. 100 builds and 60 packs run on 10 hosts, and one is silenced as the packs begin:

| | Time ÷ the calm run's | Packs run again | Of those, needlessly |
|---|---|---|---|
| Before | 1.49, 1.93 | 47, 56 | 42, 49 |
| After | 1.17, 1.21, 1.33, 1.33, 1.35, 1.36, 1.40 | 4 to 9 | 0 |

What is left there is one chain: the lease of 3 s, the longest lost build, and its pack. The calm run takes 14 s.

With 200 builds and 80 packs of 4 s in four nested pools on 22 hosts, and a host paused, cut off or lost every 10 s, 13 runs each gave a median of 1.77 before and 1.75 after, and 3.81 and 2.94 at worst.
**That is no measurable gain.** A product there has only two rounds of packs, so most of them run side by side anyway, and the runs differ by which host is hit.

The rows `one-loss-own-files` and `churn-own-files` of the benchmark have this shape, and meet their targets. They don't tell the two builds apart: on 8 engines, the old one redid under 1.5 s too.

The three faults weren't mended one by one, so they have no figures of their own. Each has a story that fails without editions.

## What failed

- **A wrong answer, in 1 of some 3,000 random packings.** A stale item was sent back by an event, and its `each` finished in the same turn, before the item had heard. The node now yields first.
- **Packs were stranded at a file that they didn't take.** An attempt's data begins after the file's header, and a filter never passed over that point. It now passes a dropped file whole, and ends each batch with a file.
- **A build that was lost with its pack started 1.3 s late,** when the pack had a slot again. Its loss is known only after its reader's, so the item is now looked at until its new reader has begun.
- **The first table from the simulator was far too good,** at 4.80 against 1.35. Its program had the `on` around only the last step of a build, so no build ran in the pool. Its "before" also added a step that cost builds of its own.
- The simulator's usual weather never made an edition in 60 runs, since few of its faults fall between the last build and the last pack. The packings aim theirs there, and a third of them make one.
  They find both of the faults that were planted: a comparison that finds nothing, and one that leaves out the new headers.

## What stands in the way

| Cost | Measurement |
|---|---|
| A stranded pack waits for every build that is being made again, and not only for its own | In one run a pack's build was done after 0.4 s, and it started after 3.4 s. It needs an edition with that build spliced in. |
| A build that is lost before the last has ended holds up every pack | With the root and two of 22 hosts lost at 18 s, the lease took 5 s, the longest lost build 15 s, and the longest pack 16 s: 2.14 times the limit, against 1.38 with no fault. With the root alone, another seed gave 1.54. |
| A successor has no editions | When a product's engine was lost with some builds, all its packs ran again. That is the worst run above. |

The last, and the shapes that get no edition, are [remade-build-still-reruns-packs](bugs/remade-build-still-reruns-packs.md).
