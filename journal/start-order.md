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
