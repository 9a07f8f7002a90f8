# Graphs of 200,000 items

**Problem.** An `each` with `after` made every item's streams before it started any. From about 20,000 items their charge left
room for one running item. A larger graph was refused, since its list had to fit in one value.

| Option | Outcome |
|---|---|
| Only stop counting the streams against the width | Not built: 200,000 items would take 600 MB |
| Make streams at an item's start, and drop them once it is joined and its followers are done | Not built: one last item that names all others keeps them all |
| Drop a finished item's streams, and keep only how they ended | Not built: a stream also knows what is settled and what is news, and each rule would need a second form |
| **Serialize a resting item's streams and readers as they are, and bring them back on demand** | Kept. Rollbacks, rejoins and revivals are unchanged, and only open the item first |

An item now keeps about 400 bytes in memory. Its record, with outputs of up to 4 KiB, goes to the scratch disk in bundles of
64 KiB. One that hasn't changed isn't written again, or a result with many followers would be written once for each. Opening
and stowing are about 5% of the root's samples in a graph of commands.

That table has an account of its own, which scales the other limits down and isn't counted against them. Running fewer items
would free none of it.

The sort takes a stream, and keeps its entries encoded. As decoded values they would take about 700 bytes each, by a count of
their allocations. So the plan has one step fewer, and older stored runs with `after` are refused.

| Release build | Result |
|---|---|
| 200,000 commands, each after two others, with the default memory | Right, with a peak of 208 MiB in the root |
| The same on 32 idle cores, for 110 s | 846 a second, at 1.25 CPU-ms of the root each. The aim was 0.3. The root is the limit, and its profile is flat |
| 200,000 items of built-ins | Finished in 120 MiB |
| A million, with `--memory 1GiB` | Finished in 408 MiB |

## Events

A backlog of 16 MiB used to fail the run. Now at 4 MiB the root tells every engine to start no more items.

| Option | Why not |
|---|---|
| Block the thread that adds the event | It holds the core's lock, which leases need |
| Hold only the root's own `each` | One on another engine makes events just as fast |
| A hold that expires, and so needs no state | Each expiry lets a width of items through, so the backlog has no bound |

## Left

- An item with an output over 4 KiB keeps its streams, 4 to 6 KiB, until it is joined and its followers are done. So about
  25,000 such results can wait at once in 256 MiB. Stowing them needs the spool and the shelf to track pages with no stream.
- Once the table has half of its limit, such data is dropped as soon as it has been read. A later loss then runs more again.
  At first it was dropped after a loss too. With 6,000 unsettled results of 30 kB in 64 MiB, each one that was made again
  took back followers that needed other dropped ones. Now unsettled data is spared
  [for as long as a recovery lasts](bugs/unsettled-graph-passes-memory.md).
- `write` in each item takes 1.5 KiB until the `each` ends.
