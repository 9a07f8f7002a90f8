# Data by reference

## The problem

On capped links a build read by 16 shards took 17 times its floor, a chain of five commands 4.7, and a shuffle 30. Every
byte went through the engine that owned the `each` or the `let`, once for each reader. Loopback had hidden it.

## The design

A chunk stays on the engine that made it, and a *loan* (name, length, digest, holder) travels in its place. The loan goes
exactly where the bytes went, so order, credit, barriers and rollbacks needed no new rule. Digests of spans combine, so an
engine that only passes loans on still knows its position. A void chunk is a gap, which a lost page already was.

Moving steps in the plan instead would have helped a chain, but not an `each`, whose items are only known as it runs. That
side was not built, except for [objects](locators.md).

## What each step gained

Times are over the floor, with one machine's engines in network namespaces on 8 cores. Most are single runs.

| Change | Before | After |
|---|---|---|
| References, with a line of readers that changes with each chunk | fan-out 17 | 1.9 to 2.2, with 217 pairs of engines connected |
| A line that keeps its order (8395c86) | fan-out 1.9 to 2.2 | 1.7 to 2.0 |
| The earliest chunk first, with only a round trip and 30 ms on its way | scatter 1.85, chain 1.18 | 1.11 to 1.15, and 1.10 |
| The next chunk as soon as one is confirmed | fan-out 1.7 to 2.0 | 1.5 |
| Compression while the link is the limit | compressible 1.13 | 0.72 |

A tree of readers wasn't built. In a line every link carries each chunk once, which is the floor, and a tree's inner links
carry it twice or more. The line's cost is one chunk's time for each reader, at the start.

## What failed

- Earliest first for shared chunks too: the shuffle went from 2.1 to 2.5. Shared chunks now go in turn.
- Fetching ahead for a reader that only wants names: the root pulled the whole shuffle, at 5.0.
- Taking a holder's chunks off it after 5 s: a kill in the scatter then added 19.6 s, against 9.4 at one and a half leases.
  Keeping the holder costs engine time, and copying off costs the parent's link just when it is wanted.
- Dropping a recalled chunk whenever memory was full: the producer ran again for ever. It now goes to the spool, and is
  dropped only at the spool's quota, which counts as an overflow.
- Trusting that word of a chunk's new holder follows its loan. After a partition, 7 of 192 runs waited for an engine that
  had left. A reader now asks its lender whenever a holder is silent for a second, and 0 of 192 did.

## Left

- The shuffle spends about 1 s starting 32 engines and making its data, and then dips while many senders meet at one link.
- A frozen holder delays its readers for its whole lease, unless they are behind it in a line.
- `chunks` reads bytes, so in `tree.flow` the second level still takes in and spools most of the data. Hops fell from 7 to 5,
  but on one machine the time and CPU are about what they were.
- Lines and pacing have run on emulated links of one machine only.
