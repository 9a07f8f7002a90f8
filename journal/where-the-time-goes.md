# Where the main job's time goes

## The question

One machine can't run 80 engines whose commands really compute, nor give each a link and a disk of its own. So every figure for uneven work
so far comes from commands that sleep. At full size, is the time lost to busy machines, to a tail, or to waiting? That takes 80 cores on
20 machines, and one more for the root.

## The job, and its limit

`bench/scale/main_job.py`: 400 builds of log-normal cost keep 20 GB, and 160 packs each read a few of those files and give 1 GB in all. One
named pool of 80 slots, and no hints. Every byte was checked. The machines are virtual, with 4 cores each and 8 for the root. They differ by 1.8 times in
speed, and their traffic goes through tunnels. Builds are optimised, without LTO. Each figure is one run.

**The limit** is the commands' measured processor time over 80 cores, or the longest build and its pack if that is more. It leaves out moving
the data: 1 GB into each host, or some 3 s of its link.

## The first table, at 3291e3fe

Times are seconds from the start. A machine is done with a phase when its last command there ends. Shares are of the slots' time, up to the 90%.

| Run | Time, limit | Phase | Half, 90%, all done | Computing | Waiting for files, in a slot | Taking in output | Between items | Nothing to do |
|---|---|---|---|---:|---:|---:|---:|---:|
| First | 108, 39 | Build | 36, 44, 49 | 66% | 28% | 3% | 4% | |
| | | Pack | 87, 98, 105 | 22% | 44% | | 8% | 26% |
| Second, with lengths learnt | 83, 40 | Build | 32, 33, 34 | 88% | 2% | 4% | 7% | |
| | | Pack | 75, 76, 78 | 28% | 46% | 1% | 11% | 14% |
| Four products, each under an engine of its own | 81, 36 | Build | 33, 41, 49 | 69% | 29% | 2% | 1% | |
| | | Pack | 63, 71, 78 | 34% | 34% | 1% | 1% | 31% |
| A host cut off at 22 s | 120, 42 | Build | 41, 56, 62 | 55% | 9% | 2% | 31% | 1% |
| | | Pack | 103, 112, 113 | 21% | 43% | | 8% | 29% |
| 8,000 builds and 3,200 packs, the same work and bytes | Stopped at 280, with 80 packs done | | | | | | | |

Of the hosts' cores, engines took 4 to 8%, sending 1 to 2% and waiting for the disk under 1%. No host sent over 45 MB/s on average. In the pack
phase the cores were idle for 54 to 68%. Saving took 2 to 7 s after the last command, half of it waiting for the root's disk.

**So the machines mostly wait, and for the root.**

| Cause | How it showed | Done |
|---|---|---|
| Spare copies | Each command gave under 5 MB for a second of work, so each was worth [settling](settling.md). With 80 engines, the root took in 11 GB a run and sent 6 back out, since readers then fetch from it. Copies went on after their readers had finished | The rate is shared among the engines. The root now takes in only the outputs |
| Every pack's `filter` runs on the root, over every reference of every file | No command ran for 13 s between the phases, with the root's one thread full. It took 22 s in a run of 46 s whose commands did next to nothing | A dropped file is passed in one step, with no checkpoints inside it |
| The same, for each pair of a file and a pack | The run of 11,200 commands has 25 million pairs. Builds ended at 90 a second, and later at 10, where 350 were possible | Files are [dealt out by their key](many-filters.md) |
| An item of a lost engine waits for that engine to wake | 20 s beside 70 idle engines, since on a full fleet no new engine comes to end the wait | It [no longer waits](results-that-outlive.md) |
| A pack's files are fetched only once it has its slot, and only after the last build | The rest of "waiting for files" | Not done |

**Why the last were last.** In a first run, they had 4 to 7 times the typical work and started late, often on a slow machine. A second run starts those first, and its
tail is 2 s. In the run with a loss they were the builds that had waited for the lost host.

## What each change gave

| Change | Measured on | Before | After |
|---|---|---:|---:|
| Sharing the rate of spare copies | First run, s | 108 | 88 |
| | Second run, s | 83 | 77 |
| Passing over a dropped file, and thinning checkpoints without weighing them when there is no choice | The root's main thread, in CPU-s, for 200 files of 25 MB and 160 packs on one machine | 5.2 | 2.0 |
| Both, with [results that outlive their parent](results-that-outlive.md) and the other changes up to 32595c33, on other machines | First run, s | 88 | 80 |
| | Second run, s | 77 | 61 |
| | A host cut off, s | 120 | 103 |

**The price of the first.** With 80 engines, only output under 0.3 MB for a second of work is copied to the run's state. The rest depends on its holder.

**Wrong guesses.** The copies seemed to be all of it, but without them the second run gained only 7%: the root's link and its thread had been full at the same time.
The wait after the loss looked like packs holding the slots that the lost builds needed, and the events showed that no pack had one. A rate that rose again as engines
left would have copied a crowd's whole output at the end of the run. A bucket of bytes for each second wasn't built, since it would spend them on the first items and not on the costliest.

**Found on the way.** The new messages changed the draws of a story in which readers go round frozen suppliers, and it failed. So did 5 of 12 other draws without them:
an engine that froze before it had told its parent of its line was never reported to the holder. The story now takes all 12.

## The second table, at 32595c33

| Run | Time, limit | Phase | Half, 90%, all done | Computing | Waiting for files, in a slot | Taking in output | Between items | Nothing to do |
|---|---|---|---|---:|---:|---:|---:|---:|
| First | 80, 37 | Build | 34, 43, 48 | 65% | 31% | 5% | 3% | |
| | | Pack | 65, 74, 79 | 32% | 41% | 1% | | 26% |
| Second | 61, 35 | Build | 26, 27, 28 | 90% | 1% | 5% | 6% | |
| | | Pack | 47, 56, 60 | 40% | 21% | 1% | 7% | 31% |
| A host cut off at 22 s | 103, 36 | Build | 37, 45, 49 | 62% | 6% | 3% | 7% | 19% |
| | | Pack | 80, 93, 94 | 24% | 14% | 1% | 5% | 56% |

Shares can pass 100%, since an engine starts its next command while it takes in the last one's output.

**With no fault it is now the tail.** No pack can start before the last build has ended, since a `filter` can't know sooner that it has all its files. The longest pack
then takes 22 to 26 s by itself. In a first run the longest builds also start late, and packs wait in their slots for those. In the second run 5 s pass between the phases,
where 13 did. The hosts write three times the data to their disks in those seconds, and the root's thread is busy for a quarter of them and the next 20, a third of that with the filters' checkpoints.

**With a loss, the data went through the root again.** The lost builds were made again at once. But no pack had anything to read before the earliest of them, so the other engines stood idle for 10 s, and
the pool let 55 of them go. Those moved their output to the root, at 150 MB/s, and the packs waited for that. Engines that hold output now stay while steps of their pool wait for their inputs.

That run then stalled in another way, which 3291e3fe does too: [readers ran one at a time](bugs/early-reader-waits-for-its-filter.md), and it was stopped after 260 s. On one machine, with 16 slots and one
kill, 3 of 4 runs of 3291e3fe were unfinished after 45 s, and 3 of 3 now take 18.

| With both mended | Time, limit | Phase | Half, 90%, all done | Computing | Waiting for files, in a slot | Thrown away | Taking in output | Between items | Nothing to do |
|---|---|---|---|---:|---:|---:|---:|---:|---:|
| A host cut off at 22 s | 92, 32 | Build | 27, 49, 63 | 47% | 26% | 14% | 4% | 9% | |
| | | Pack | 78, 83, 91 | 24% | 40% | 9% | 1% | 10% | 16% |

The root carried only the outputs. But these machines were faster, so it is 2.9 times the limit, as it was at first. 92 attempts were thrown away, which includes packs that had only waited for their files.

## The third table, at dce1fdca

The filters [no longer cost the root a step for each pair](many-filters.md). Does the run of 11,200 commands now finish near its limit, and what holds it back next?
These machines were slower than the last: the same 560 commands took 46 s of each core, and not 32 to 37. So compare the ratios.

| Run | Time, limit | Ratio | Phase | Half, 90%, all done | Computing | Starting, or waiting for files | Thrown away | Taking in output | Between items | Nothing to do |
|---|---|---:|---|---|---:|---:|---:|---:|---:|---:|
| 11,200 commands, first run | 52, 35 | 1.51 | Build | 31, 31, 31 | 72% | 15% | | 8% | 6% | |
| | | | Pack | 50, 50, 51 | 48% | 41% | | 5% | 5% | 2% |
| The same, a host cut off at 22 s | Stopped at 170, with no pack done | | | | | | | | | |
| 560 commands, first run | 93, 46 | 2.01 | Build | 45, 55, 60 | 65% | 33% | | 2% | 1% | |
| | | | Pack | 77, 87, 90 | 32% | 44% | | 1% | | 23% |
| Second | 67, 45 | 1.48 | Build | 37, 38, 39 | 93% | 1% | | 3% | 4% | |
| | | | Pack | 56, 60, 64 | 55% | 16% | | 1% | 10% | 18% |
| Third, a host cut off at 23 s | 86, 47 | 1.84 | Build | 44, 50, 51 | 80% | 8% | 3% | 3% | 6% | |
| | | | Pack | 68, 81, 84 | 35% | 20% | | 1% | 6% | 37% |

**The small commands have no tail,** and the root's thread was a sixth busy. Their builds fill the hosts' cores (6% idle). Their packs wait in their slots for files: the hosts
sent up to 61 MB/s, engines and tunnels took 19% of the cores, and 19% were idle. Saving took 2 to 3 s in each run. The last of the 560 had 4 to 7 times the typical work, or had been lost.
The loss threw away only 8 attempts, against 92 in the second table. It came earlier in the builds this time, before any pack had a slot, so that is no gain of the code.

**The limit is a loss among many items.** All 8,000 builds began again, one at a time, which would have taken some 40 minutes. Two faults add up:
[the `each` had dropped its oldest records](bugs/wide-each-reruns-after-a-loss.md), and [the packs kept the slots](bugs/early-readers-starve-their-makers.md).

## What stands in the way

| Gap | Measurement | Idea |
|---|---|---|
| A loss among thousands of items | On one machine, one kill among 8,000 builds had started 3,067 again after 25 s, and was going on. With `--memory 2GiB` it was 336, and among 2,000 builds 89 | Keep lineage on disk |
| Any loss | The lease takes 8 to 10 s, and a lost build then takes up to 21 s again | Start a second attempt when a host falls silent |
| The barrier | The longest build and the longest pack run in turn, though that pack doesn't read that build | The program can't say which builds a pack needs, except as a linked `each` |
| A first run's order | The tail of the builds is 15 s, against 2 | `weight`, where the user knows |
| Files are fetched only once a pack has its slot | 41% of the slots' time in the small packs | Fetch the next item's files while this one computes |

## The loss among many items, again

Readers now [give their slots back](bugs/early-readers-starve-their-makers.md), but only the simulator has seen that. Does the run of 11,200 commands now outlast a lost host, with and without room for its lineage?
At 43ae9ee5 it does, on other machines again. Every byte was right.

| A host cut off at 23 s | Time, limit | Ratio | Phase | Half, 90%, all done | Computing | Starting, or waiting for files | Thrown away | Taking in output | Between items | Nothing to do |
|---|---|---:|---|---|---:|---:|---:|---:|---:|---:|
| Default options | 110, 41 | 2.70 | Build | 82, 83, 83 | 35% | 8% | 48% | 2% | 4% | 3% |
| | | | Pack | 107, 108, 108 | 60% | 24% | 2% | 4% | 4% | 6% |
| `--memory 1GiB` | 66, 39 | 1.69 | Build | 37, 38, 38 | 69% | 14% | 4% | 6% | 7% | |
| | | | Pack | 64, 65, 65 | 39% | 45% | | 2% | 7% | 7% |

With the defaults, all 75 packs gave way within 12 s, and every build ran again, side by side: 8,835 attempts were thrown away. With room for the lineage it was 309. So keeping it on disk is worth 43 s of 110.
