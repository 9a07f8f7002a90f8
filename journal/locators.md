# Objects take the short way

## The problem

Two programs, one on many objects and one on a single large one, took 39 times their floor on capped links. Their source and sink stand on the root,
so every byte crossed its link four times: from the store, to a worker, back, and to the store. The busiest link carried
32 times a worker's share. Listing nine names also downloaded 256 MiB.

## References, or moving the read in the plan

| | References between engines, extended to a store | Moving the read and the write into the hand-off | Locators (built) |
|---|---|---|---|
| What crosses the root | A loan, with its bytes' CRC | Nothing | About 100 bytes a body, as ordinary data |
| The catch | The root has no CRC for an object that it never read, so offsets, digests and marks would all need a second kind of position | The listing, `filter`, `chunks` and the order of items belong to the `each`, and a key may be chosen after the hand-off | The graph has to be rewritten, and the store copies each result once |
| New rules of recovery | Many | None | None |

The first column is reasoning. The second was built by hand, for whole objects (df216fc), and is measured below. The third is the second one done by halves: the source still
lists, checks and registers on the root, and only the bodies move. A locator is plain data to the core, so digests,
rewinds, marks and `resume` work as they did. The pass is in the compiler's `fit_to_arguments`, since only the arguments
tell a bucket from a folder, and local programs should pay nothing. Runs of the first release don't go through it.

A body is fetched at the first wire from which all of it is needed on the spot. Fetching as late as possible was
rejected: `read_files | each(f => f.data)` would wait a round trip for each object, where the source had 32 under way.

## Writing

[Unfinished uploads](unfinished-uploads.md) have since replaced this half.

The worker doesn't know the final key: `file(item.path)` and `under` come after the hand-off. Nor does it know where
its result starts in a joined object, or whether that is long enough to be a part. So it writes a hidden object, and the
sink has the store copy ranges of that into its upload.

Uploading straight to the final key would save the copy for whole files. It wasn't built, because a locator would then
name an unfinished upload. Stores expire those, and a settled command whose only copy has expired has lost its output.

The hidden name is random, so attempts never overwrite each other. But `_stage` has to be a function of its input, or
the replay of a repeatable command would look like a divergence. So the root journals the first name that was finished
for each step and content, and every attempt gives that one.

## Engines that can't use the store

The first idea was a relay through the root's registrar. That needs flow control of its own, and large messages beside
the leases'. Sending bytes inline instead makes the output depend on which engine ran the step. What was built is one
fault, `OnlyOnRoot`: the step's scope is handed to the root like any local source, and carries on from its checkpoint.

## Moved against located

With 4 workers and 500 MB at 200 Mbit/s, three runs each, the read and the write inside the hand-off took 1.44 times the floor
and locators 1.41. But the moved form needs no copy, so the whole rig used 16 CPU-seconds against 26. With 16 workers and
2,000 MB on 8 cores, that is the limit: 2.0 against 3.1, with SeaweedFS taking 45 and 79 CPU-seconds (one run each).

Locators stay, because they work for any program: the move can't cut one object, nor follow a key that is chosen afterwards,
and it changes the order in which outputs appear. A real store's copy doesn't use the engines' cores.

## Small objects

Results under 512 KiB went to the sink, and 200 kB objects took 7.8 times their floor. A body under 1 MiB is now staged by one
request, and many at once, which is one request more than sending it along. That gave 1.42, so the limit is now 16 KiB.

## Measured

All on a machine whose cores were saturated by other work, with the development build, so times are upper bounds.

| Run | Busiest link | Root's share | Time over the floor |
|---|---|---|---|
| Either program before, 2,000 MB at 200 Mbit/s | 32.2 | | 39 |
| Many objects, 400 MB at 100 Mbit/s, 4 workers | 1.01 | 0.00 | 1.68, 1.75 |
| One object, the same | 1.01, 1.02 | 0.00 | 1.69, 1.98 |
| Many objects, 250 MB at 100 Mbit/s, 2 workers | 1.01 | 0.00 | 1.39 |
| One object, the same | 1.07 | 0.00 | 1.43 |

With 16 workers, the store and the root on 8 cores, single runs of 500 MB at 50 Mbit/s gave 2.07 and 2.35, with busiest
links of 1.32 and 1.56. With 2,000 MB at 200 Mbit/s they gave 2.7 to 3.4, with the cores 90% busy. The target of 1.25 is not
met. A killed worker added 6.4 s and a frozen one 7.1 s, with right answers.

A worker's link is full both ways, so a run takes its download's time plus however far the upload lags. A trace of one
worker showed what that lag is made of:

- A queued item's fetch took half of the link from the running one. Having it ask for one range at a time left it over a
  quarter. A lane now counts a fetched body among an item's inputs, so the next item waits for it. Neither gained beyond the noise.
- Two ranges at once, and one part at a time, started the upload at 0.3 s and not 0.5 s, but gave 1.40 against 1.41. The
  store pauses for longer than that, and a far store needs the parallel requests.
- Four ranges of 1.6 MB that share a link end together. Ranges now start at 128 KiB, and the root is asked about staging
  while the first part fills. The first part then left after 0.76 s at 100 Mbit/s, where its own bytes take 0.45 s. The
  whole run's time showed no gain beyond the noise (1.37 with one worker, 1.53 and 1.58 beside a compile).
- A part must be whole before it is sent, and can't be under 5 MiB. That is 4% of a share of 125 MB.
- The copies of the last items start only when those end. A pool that deals one engine an extra item, or moves a queued
  one that has already fetched, shows in the busiest link.
