# What is kept for each item

## The problem

The main job's shape fell off a cliff from a few thousand items on, with no fault. With 8,000 builds at 64 MiB it had finished in no trial.

**Whatever is kept for each item is charged to the budget, and has a safe way to let go.**

| Kept | Share | Past it |
|---|---|---|
| A catalogue's headers | A sixteenth of the buffer | They go to the archive, in sheets of 8 KiB |
| Its index: two bytes a file and key, and 256 a sheet | A quarter of the work | It [lists no more](bugs/filters-outgrow-their-catalogue.md) |
| Items that are queued or return their results | Half of the buffer, or twice the width | No more start |
| Spare copies that are being written | A quarter of the work | The rest wait |
| Finished items' frames | As before, and none once streams have lost a quarter of their buffer | They rest |
| Lengths of items | An eighth of the work | No more are noted |
| One stream's barriers | An eighth | The older half is thinned evenly |
| The index of checkpoints on disk | An eighth | Leaves are bundled |

## Options

| Option | Verdict |
|---|---|
| Page references and lineage to disk | Not built. Chunks already [come home](one-loss-in-a-wide-job.md) past a few thousand items, so the work went into making that path linear. Those bytes cross the root's link twice |
| A compact catalogue, all in memory | Not built. A file's position alone is 16 bytes, which is 6 MB of the 14 for 400,000 files |
| A tree for the index | Replaced by a row of 16-bit tags. A filter goes over all of them, which is a product, but 400,000 are only 800 KB to compare |
| Smaller pages, so that a filter reads less | Not built. Their index would grow instead. Each piece now has its own checksum, and any can be read alone |
| Thin barriers by dropping every other | Dropped on paper. The oldest would soon all be gone, and a slow sink would acknowledge nothing |
| Whole windows for a few streams in a storm | Not built. [The storm](bugs/wide-storm-costs-root-cpu.md) needs it |

## Wrong guesses

- **Bounding the returning items would be enough.** A build then still cost the root 5 ms. The buffer was at its floor of 2 MiB, since finished items kept frames and transcripts that were only nice to have.
- **With the catalogue on disk, packs would be cheap.** With 320 packs each still took a second. A spare copy of the builds' whole output marks the stream as opened, so each filter fetched ahead for all the others, and searched every later page for references. The shelf read a page for each chunk too.
- **The floor was room to work in.** The shelf's entries, which can't spill, could fill it. Every window was then 4 KiB, and a pack took 0.75 s on an idle root. They now come on top of the floor.
- **Large patterns were slow for lack of room.** They [weren't known to be constant](bugs/many-large-patterns.md).

## Figures

One trial each of `drive.py main`, with 16 slots and a pack for each 25 builds or 125 files. The builds are optimised without LTO, and the machine's load was 50 to 200,
which moves processor time by a factor of two. So only the counts and the peaks are exact. A "first" build lacks the second and third points above, and a "second" the third. Neither has [editions](editions.md), which add several MiB.

| Trial | Memory | Build | Root's peak, MiB | Its processor time, s | For a tenth the size | Ratio for each item |
|---|---:|---|---:|---:|---:|---:|
| 80,000 builds of 8 kB | 256 | First | 190 | 147 | 12.9 | 1.14 |
| 80,000 builds of 10 kB | 64 | First | 53 | 176 | 49, and 21 on the last build | 0.36, or 0.83 |
| 400,000 files of 2 kB | 64 | First | 45 | 124 | 9.0 | 1.38 |
| 400,000 files of 2 kB | 64 | Last | 46 | 99 | 16.3 | 0.61 |
| 400,000 files of 2 kB | 256 | Second | 181 | 65 | 7.8 | 0.84 |

One kill among 8,000 builds of 100 kB at 64 MiB ran 1 again at build 7,900, none at 7,000, and 43 at 2,000. With that size the [packs may still narrow](bugs/small-root-narrows-packs.md).

`checks/memory --builds N` runs such a pair at both memories.
