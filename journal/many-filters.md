# Many filters over one stream of files

## The problem

In [the main job](where-the-time-goes.md) each pack takes its files with a `filter` over all the builds' files. With 8,000 builds and 3,200 packs, the root's one thread had 25 million
pairs to go through, and the run was stopped after 280 s.

One machine shows it, if the commands only write and list files. The figure is the CPU time of the root's main thread, in optimised builds without LTO, at a load of 100 to 300.
Each is one run, with 80 slots.

For 2,000 builds and 800 packs it was 87.6 s, or 55 µs a pair. The filter's own step was 5% of that. Adding and thinning checkpoints was 22%, and passing each up to its scope 13%.
Flushing was 7%, looking at the stream 8%, and serving it 7%. Every filter made a checkpoint at every build's barrier.

**The roofline.** A command costs the root about 0.35 ms with no filter at all, so 11,200 need 4 s. A file needs its key worked out once, and one filter to pass it on: microseconds.

## Options

| Option | Verdict |
|---|---|
| Cheaper checkpoints | Not built. The profile has no part over a quarter, and at 5 µs a pair the large run would still take two minutes |
| The compiler turns the filters into one step that deals files out | Not built. The keys aren't known until the items start, and it would be a new kind of step for recovery |
| Advance all of a stream's filters together | Not built. Only `width` of them exist at a time, and 97% of the pairs are of those that start after the last build |
| A catalogue of the stream's headers, with an index for each key | Chosen |

A `filter` inside an item, over a stream of files that items share, moves its reader straight to the next file that it might take. It then reads that as before, so every byte and every error still
comes from the filter. A condition `KEY == VALUE`, alone or first in an `&&`, goes by an index that all the items share. Any other is tried on each header in the catalogue, which is still a product, but with no step or checkpoint.

Such a filter checkpoints at the first barrier after any output, and otherwise once in each interval. Checkpoints have the same form, and recovery has no new rule. But a loss may take a filter further back
than the lost item, so its input is retained while it lives. The count of items in a filter's state, which nothing reads, leaves out the files that it passed over.

## What each change gave

| Change | Builds × packs | Before | After |
|---|---|---:|---:|
| The catalogue, and fewer checkpoints | 2,000 × 800, files of 100 KB | 87.6 | 1.5 |
| | 8,000 × 3,200, files of 300 KB | Not run | 7.3 |
| Retaining the input, so that barriers are passed on any stream | Looks at readers for each of 200 filters, in the simulator | 42,600 | 4,700 |
| With a `weight`, all 3,200 packs are held and have readers. The search for the hindmost reader stops at one that needs the start | 8,000 × 3,200, with less load after | 10.8 | 6.7 |

The catalogue gains about ten times by itself: another program, of 1,600 × 800, had it but stopped at every barrier, and took 7.3 s, or 5.7 µs a pair.

**A wrong guess.** At first barriers were passed only on a stream that was retained anyway, as the main job's is. The first other program tried, whose packs read through an inner `each`, had its product back.

## What is left

| Gap | Measurement |
|---|---|
| About 0.6 ms a command, against 0.35 | The profile is flat. Filters are 17% of it, of which the catalogue is 3% |
| The spool looks at every stream for each page | With files of 100 KB the large run took 13.9 s, 30% of it in `spill`. Half of that was in `retained_from`, which now returns early. It wasn't measured again |
| Catalogues get an eighth of the buffer | Some 60,000 files at the default `--memory`, by arithmetic. Beyond that, filters read each file, though with fewer checkpoints |
| `inside(folder)`, a `filter` inside the hand-off, and an endless stream | They go through every file, as before |
