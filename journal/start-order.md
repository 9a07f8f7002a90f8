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

**Left.** `weight`, and files' sizes. Holding a file means spooling its body, so a listing should come first, and each item read its body when it
starts. Only the root's outermost `each` steps learn. Nothing prefers the host that has the data.
