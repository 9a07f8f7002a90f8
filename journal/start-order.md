# The order of starts

## One queue

An item that a pool sends ahead is bound to one lane, and nobody knows which lane will be free first. So items that were sorted
largest first took 14.3 s for a floor of 8: the second waited behind the first, and 32 others passed it.

| Option | Verdict |
|---|---|
| Never send ahead | The order is exact, but each item pays a round trip and its input's transfer. That is what lanes are for. |
| Let an item that is asked back enter another lane at the front | It could wait behind a later item, whose output waits for it to be joined. |
| Keep a free slot for an earlier item that is being asked back | The slot idles for as long as the other engine is frozen, and each engine that arrives would have an input sent twice. |
| Send ahead only what gains by it, and ask back what is passed | Chosen. |

An item with nothing to receive saves only a round trip, so it stays in the queue if a turn is 50 round trips and 0.3 s or more. Nothing
is sent ahead of the first turn's end while engines are on their way. An item that is sent ahead gets a ticket. Once it has waited a second,
and a ticket from a whole round later has started, it is asked back and takes the first free slot. The second keeps small commands,
and jobs that a link limits, from sending inputs twice. So an item with an input can still be passed by about three rounds.

A named pool let a reader in whenever a slot was free and nothing waited, which is so for a moment after every item. Making the reader
give way would start its command twice. Counting the items that return their results misses those with later steps. So an `each`
claims its `width` until its last item has started.

## The longest chain first

`bench skew`, ten seeds each, as median / slowest of time ÷ floor in a second run. The machine was shared, at a load of 100 to 200, but
the commands only sleep. A first run takes what it took before.

| Row | Input order | Now | Engine-seconds | Seconds to the first item's end |
|---|---|---|---|---|
| `skewed-items` | 1.28 / 1.54 | 1.03 / 1.03 | 203 → 201 | 0.76 → 0.72 |
| `skewed-build` | 1.54 / 1.97 | 1.16 / 1.70 | 266 → 220 | 0.73 → 0.64 |
| `skewed-build-loss` | 1.47 / 2.52 | 1.29 / 1.57 | 260 → 232 | 0.66 → 0.70 |

**How a plain `each` starts out of order.** Compiling it to a linked one would have cost every small command its lanes and checkpoints, before
anyone knew that order matters. So it reads ahead and *holds* items, and only if the earlier run's lengths, played through in both orders, differ by 3%.
The first unfinished item always has a place, and a pool's earliest user a slot. That spends one slot on input order, and it is why
output begins no later and why later items can't jam the first. A first draft let a pool jam and then fall back, which would have started commands twice.

**Wrong guesses.** Items that are "known at once" come in batches, so the first places went to the first batch: they now wait up to 50 ms
for the rest. And an `each` that told its pool of its last items while it held some was woken by that pool for ever.

**Slow hosts matter more than order.** Each part by itself, in a model of `skewed-build` with 150 draws, as median / slowest tenth:

| Policy | Second run |
|---|---|
| Input order | 1.57 / 2.07 |
| Longest chain first, by the first run's times | 1.46 / 2.14 |
| And the fastest free host, learnt during the run | 1.35 / 1.84 |
| And a slow slot takes only work that it wouldn't make late | 1.19 / 1.50 |
| And hosts are guessed from the first run's mean lengths | 1.06 / 1.24 |
| The same, with "late" judged only by the longest chain, and not by all the work left | 1.10 / 1.30 |
| True lengths and speeds | 1.03 / 1.10 |

A first run can't tell a slow host from long items, so its guess is shrunk by twelve usual items. A host is known by its address.

## Weights, sizes and inner steps

**Files.** To hold a file would mean to spool its body. Objects already reach an `each` as locators, so local files now do too, if its body has a command, and each item
reads its own. The `each` then sees the whole listing.

| Order for files | Verdict |
|---|---|
| The largest first, always | Not built. A lane takes only rising numbers, so most files would no longer be sent ahead, and every result would wait in the spool |
| Input order, but a file passes others once it is a quarter of the work that each place has left | Chosen. The end is still largest first, and even files never change their order |

**What it costs.** Each item has a fetch and the scope around it. With 3,000 files of 2 and 150 KB and `cksum` on a pool of 4, three runs side by side on a busy machine, the root took 3.6 to
4.1 CPU-seconds against 2.6 to 2.9, and wrote 9 MB of journal against 3. The run took 17 to 26% longer. The guess was that three trips to a worker thread were to blame, but with only one it took
3.8 to 4.2 (*Start and end the fetch of a local file on the engine's own thread*, reverted). The profile is flat: it is two more nodes and their checkpoints. A worker's items, which are the
briefest, get their files as before. To spare other small files, an `each` would need two bodies, with and without the fetch.

Measured again on idle cores, three runs in turn without LTO, the root took 3.9 to 4.2 CPU-seconds against 0.4.0's 3.0, 3.1 and 4.05: 0.3 ms more for a file, with all that has changed since. Two bodies don't mend it
as the planner is. An `if` around the fetch is itself two nodes, and one around the whole body would give its halves separate pools.

On 32 idle cores that run took 2.25, 2.26 and 2.33 s against 2.21, 2.21 and 2.25.

**It failed for fresh engines.** The guess was that `job-assets-fast` would gain most, since its large asset could start first. Three runs in turn on idle cores, for each of two draws,
gave medians of 0.77 and 0.72 s against 0.68 and 0.66, with 1.3 times the engine-seconds. So a body with `on engine()` gets its files as before, unless it has a `weight`. The cause wasn't
found. A fetch reads only when its engine asks, where the source read ahead, and large files on a pool may pay for that too: they weren't timed.

| Idle cores, three runs in turn, median / worst of time ÷ floor | Before | After |
|---|---|---|
| `job-video-fast` | 1.19 / 1.24 | 1.21 / 1.24 |
| `job-build-fast` | 1.29 / 1.45 | 1.25 / 1.34 |
| `job-release-fast` | 1.11 / 1.14 | 1.17 / 1.17 |
| `job-photos-fast` | 8.04 / 8.34 | 8.58 / 9.05 |

Sizes order none of these: [their time goes elsewhere](main-job.md#what-is-left). `job-logs-fast` was timed only on a busy machine, twice, where it took 0.86 and 0.89 of its earlier time.
A chunked video job on six hosts, with a recursion in each item, took 1.68 of its floor in a first run, and 1.10 in a second and a third.

**Inner steps.** An `each` is known by its name with the items around it left blank, and those are hashed into each item's key. A hand-off gets the lengths inside it with its plans, and
returns what it has seen when it ends. Playing both orders through means nothing for the items of many runs of one `each`, so there it is enough that one took twice the mean, and 0.3 s.

**The spool.** See [start-order-passes-spool](bugs/start-order-passes-spool.md).

**Near the data.** Among a pool's free members that are no busier and within a tenth as fast, an item takes the one that made most of its input. A full pool has only one free slot at a
time, so this helps where a graph is narrow. Only the simulator has shown it, and no time was measured. `on engine()` still goes by load alone.

**Idle slots.** A story runs 40 uneven items through five shapes of pool, with no measure, a wrong one and a right one, and fails if a slot is idle for 100 ms while an item has yet to start.
