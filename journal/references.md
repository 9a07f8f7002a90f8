# Data by reference

## The problem

On capped links a build read by 16 shards took 17 times its floor, a chain of five commands 4.7, and a shuffle 30. Every
byte went through the engine that owned the `each` or the `let`, once for each reader. Loopback had hidden it.

## The design

A chunk stays on the engine that made it, and a *loan* (name, length, digest, holder) travels in its place. The loan goes
exactly where the bytes went, so order, credit, barriers and rollbacks needed no new rule. Digests of spans combine, so an
engine that only passes loans on still knows its position. A void chunk is a gap, which a lost page already was.

Moving steps in the plan instead would have helped a chain, but not an `each`, whose items are only known as it runs.
[Objects](locators.md) has the figures of both.

## What each step gained

Times are over the floor, with one machine's engines in network namespaces on 8 cores. Most are single runs.

| Change | Before | After |
|---|---|---|
| References, with a line of readers that changes with each chunk | fan-out 17 | 1.9 to 2.2, with 217 pairs of engines connected |
| A line that keeps its order (8395c86) | fan-out 1.9 to 2.2 | 1.7 to 2.0 |
| The earliest chunk first, with only a round trip and 30 ms on its way | scatter 1.85, chain 1.18 | 1.11 to 1.15, and 1.10 |
| The next chunk as soon as one is confirmed | fan-out 1.7 to 2.0 | 1.5 |
| Compression while the link is the limit | compressible 1.13 | 0.72 |
| Slices of an eighth of a chunk, passed on as they come, and first to the customer with least on its way (60d7a26) | shuffle 1.58 to 1.7, slow fan-out 1.19 | 1.32 to 1.36, and 1.16 |
| Level 3 on slow links, with text and noise backing off apart (bbdf79f) | compressible 0.70 to 0.80, with 0.61 of the bytes | 0.59, with 0.55 |
| Levels 1 and 3 compared on every sixteenth message (8423d8e) | `logs.flow` 1.25 | 1.19 |
| Small files in parcels (8492ce8) | 30,000 files of 1.6 kB to 8 shards 9.2, and the build job 1.21 | 1.46, and 1.04 |
| Only a line's last engine spools what it has read | fan-out 1.76, in turn, four runs each | 1.45 |

A file under 2 KiB used to go along with its header, and so crossed the root's link once for each engine. Lending each
would only have traded its bytes for a loan's. A parcel is one cell for a run of whole files, whose digests combine as
data's do. It is never unpacked in the stream, since other readers want the reference. Where any step reads only headers,
parcels hold only those tiny files, so names still fetch no real body.

## A line against a tree

The tree is binary, in the order of joining (5c3bbc2). Three runs of each in turn, at 100 Mbit/s:

| Fan-out | Line | Tree |
|---|---|---|
| 128 MB to 16 | 1.16 | 2.21 |
| 16 MB to 16 | 1.23 | 2.27 |
| 16 MB to 48 | 1.55 | 2.50 |

A tree's inner links carry everything twice. It was expected to win with little data and many readers, but with slices a
reader adds only 10 ms to a line. It could still win where each hop's round trip is long, which wasn't measured.

## Keeping a producer against copying its output off

In 62d7366 an engine that has finished hands its chunks to its parent at once. Seconds, and engine-seconds:

| Run | Kept | Copied off |
|---|---|---|
| Shuffle of 128 MB among 8, at 50 Mbit/s, two runs | 3.2, 49 | 4.6, 64 |
| The same, with readers that start after 14 s, one run | 17.1, 159 | 30.1, 231 |
| Scatter of 256 MB at 400 Mbit/s, two runs | 5.8, 100 | 11.1, 194 |

Copying was meant to save engine time when readers are late, and lost even there: eight producers wait for the parent's one
link, and then so do the readers. So a holder stays until nothing has been fetched for one and a half leases.

When capacity is short, the root has holders recalled at each of its beats. That alone made producers which shared one place
take 2.5 s each: a shuffle of 6 by 6 on two engines took 15.7 to 16.5 s, against about 1 s with room. So a parent remembers the
shortage for a beat, and a holder that it dismisses meanwhile hands over after 0.1 s without a fetch: 5.6 to 6.2 s. It doesn't
hand over at once, since a reader that is fetching would then be sent through the parent. The first holder still waits for a beat.

## What failed

- Earliest first for shared chunks too: the shuffle went from 2.1 to 2.5. Shared chunks now go in turn.
- Fetching ahead for a reader that only wants names: the root pulled the whole shuffle, at 5.0.
- Taking a holder's chunks off it after 5 s: a kill in the scatter then added 19.6 s, against 9.4 at one and a half leases.
  Keeping the holder costs engine time, and copying off costs the parent's link just when it is wanted.
- Dropping a recalled chunk whenever memory was full: the producer ran again for ever. It now goes to the spool, and is
  dropped only at the spool's quota, which counts as an overflow.
- Slicing chunks that aren't shared, with a third as much on its way: the shuffle went from 1.32 to 1.37, and nothing gained.
- Taking slices only from the engine that was asked, and never asking a holder twice. A late "missing" about an earlier loan
  of the same name then hung the run, which the simulator found.
- Trusting that word of a chunk's new holder follows its loan. After a partition, 7 of 192 runs waited for an engine that
  had left. A reader now asks its lender whenever a holder is silent for a second, and 0 of 192 did.

## Left

- The shuffle spends about 1 s starting 32 engines and making its data, on the rig's 8 cores.
- A result that the root saves and another engine reads goes to that one through the root. With several such results the
  root's link is full both ways, and the reader ends a second or two late.
- A frozen holder delays its readers for its whole lease, unless they are behind it in a line.
- `chunks` reads bytes, so in `tree.flow` the second level still takes in and spools most of the data. Hops fell from 7 to 5,
  but on one machine the time and CPU are about what they were.
- Lines and pacing have run on emulated links of one machine only.
