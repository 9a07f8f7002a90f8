# The root's work for each item

**Problem.** `each-pool` had 0.80 of 0.2.0's rate. The root's time for a command grew from 0.11 ms with 8 engines to 0.33 ms with 512.
It was 0.20 ms on a pool and 1.25 ms with `after`, where the aims are 0.1 and 0.3. Profiles by function looked flat.

The machine had no instruction counter, so the root alone ran under callgrind, which also sums by caller. All figures are of development
builds, on a busy machine. Instructions are in thousands for each item, from one run each, start included.

| Program | 0.2.0 | Before | After |
|---|---|---|---|
| `small_items`, 12,000 | 225 | 235 | 230 |
| `small_commands`, 1,500 | | 736 | 518 |
| A `worker` pool of 4, 3,000 items, width 8 | | 693 | 480 |
| The same, width 512 | | 726 | 484 |
| `graph_commands`, 1,500 | | 1,473 | 1,241 |

"After" includes at least 4 to 10 for the simulator's new meter, which a release build lacks.

| The root's CPU-µs for each item, in turn | 0.2.0 | Before | After |
|---|---|---|---|
| `small_items`, 40,000 | 116, 109 | 122, 129 | 121, 120 |
| `small_commands`, 3,000 | | 820, 647, 400 | 963, 483, 400 |
| `graph_commands`, 3,000 | | 4,143, 2,567 | 3,013, 2,040 |

The load went from 15 to 180 meanwhile. Only the graph's gain shows above that noise.

## Each change by itself

Each figure is that of the function which the change is in, with what it calls, except where it says all.

| Change | Program | Before | After |
|---|---|---|---|
| The search for a cut passes over checkpoints that are beyond the other end at once. It tried up to 80 of each step's, for each item | Commands | 140 | 14 |
| | Graph | 136 | 32 |
| A full list of checkpoints loses six at once. It now holds 75 to 80, so going far back costs a little more | Commands | 62 | 28 |
| That an item's output is settled is no news to the other items | Commands | 29 | 0.1 |
| `_item` runs on the engine's thread. It was blocking only to be told its path, and made three of a command's four jobs | Graph, all | 1,365 | 1,280 |
| A hand-off with no command or hand-off in it isn't sent what it waits for | Items | 9.5 | 5.9 |
| A new item's checkpoints aren't searched for | Items | 3.3 | 0.1 |
| | Workers, width 512 | 3.6 | 4.2 |
| A pool's absent `min` and `idle` aren't evaluated | Items | 9.1 | 5.9 |

When more of the stream of items is settled, only the items in that part now hear of it. That gain wasn't measured.

## What grew with the width

The simulator now counts looks at frames and items. That found a second scan: an `each` that stays for its last items went over all
of them whenever one was settled. Looks for each engine, with 160 and with 640, were 1,642 and 3,074. Starting from the latest item gives
1,477 and 1,771. So a fifth of growth is left, which wasn't traced. On a pool with no reading command, and with `after`, there is none.

## Why `each-pool` got slower

No one change did it. Against 0.2.0, an item gained about 14 for what events say that it waits for (finding, sending and printing it), 12 for
the indexes of a pool's members and lanes, 5 for looking up its pool and 4 for serving streams. The indexes save 36 of scans in
`serve_pool`. An optimised build probably makes those scans much cheaper, and not the allocations, which would explain why it
lost more than the 4% here. About 10 of the 35 are gone now.

## Wrong guesses

- `follow_settled` was thought to be most of the cost. The search for a cut was five times as much, spread over many small functions.
- Callgrind first showed the root taking one message at a time, where 0.2.0 took dozens. That went away with `--memory 2GiB`, so
  it was probably callgrind's own memory that made the root hold items back. All counts here use that option.
- `mi_malloc` has a tenth of the samples of `each-pool`, in 0.2.0 too. Keeping the run on four neighbouring cores gained nothing.

## Release builds

Thousands of the root's instructions for each item, before the changes above:

| Row | 0.2.0 | `f0827342` | What was added |
|---|---|---|---|
| `each-single` | 129 | 134 | Half is `Hidden::of`, which went over 33 names each time. It is now a `match` |
| `try-input` | 307 | 320 | The same. The rest is provenance, and bookkeeping of streams |
| `pipe-lines` | 41 | 43 | The same |
| `each-pool` | 132 | 137 | What a step waits for, and a pool's indexes |
| `command-text`, 1,000 lines | 478 | 481 | Nothing |

So 3 to 6% was real, where three timed runs had said 8 to 22%, with ranges that overlapped.

These are µs for each item afterwards, as the median and range of three runs in turn, on 32 idle cores. The builds had no link-time
optimisation, which costs a chain half as many instructions again.

| Row | 0.2.0 | After | With [one thread](one-thread-for-a-busy-core.md) |
|---|---|---|---|
| `each-single` | 22.2 (21.1 to 22.3) | 22.6 (21.8 to 24.3) | 20.0 (19.8 to 20.1) |
| `each-pool` | 65.3 (62.5 to 73.3) | 52.7 (48.3 to 59.8) | 37.0 (35.0 to 39.4) |
| `try-input` | 104 (104 to 133) | 102 (102 to 120) | 105 (100 to 111) |
| `pipe-lines`, with its state in memory | 15.0 (12.7 to 16.6) | 16.9 (14.0 to 17.4) | 17.8 (15.5 to 17.9) |
| `command-text`, 1,000 lines | 44.1 (41.2 to 53.4) | 47.7 (43.9 to 50.2) | 45.2 (44.3 to 47.8) |

### Why `each-single` is slower than in `e4f34fd`

Beside those runs `e4f34fd` took 16.7 µs, where it had once taken 9. So most of the fall from 111,000 items a second is the machine and
the build. The rest isn't instructions, but misses in callgrind's model of the caches:

| For each item | `e4f34fd` | `7c2986b` | 0.2.0 | `f0827342` |
|---|---|---|---|---|
| Thousands of instructions, 58 of them SHA-256 | 143 | 161 | 129 | 134 |
| Misses of code in the first cache | 2,416 | | 3,069 | 3,344 |
| Misses in a second cache of 1 MiB | 152 | | 302 | 364 |

A third of the added misses in the second cache are in copies. `chunks` and the streams' buffers copy a small piece, so that it doesn't keep a
large one in memory. The others are spread over the state of 256 items.

### The aims

| Aim | Measured | Where it goes |
|---|---|---|
| 0.1 ms of the root's CPU for a command on a pool | 0.39, and 0.43 in 0.2.0 | The kernel alone takes 0.13, mostly to send messages and wake threads |
| 0.3 ms with `after` | 0.75 | The kernel takes 0.25. No function has over 6% of the samples |
| Dependent commands in half of the best peer's time | 4.4 ms each, and 5.5 in 0.2.0 | `expr` takes 1.3 in a shell's loop, and the root has 1.55 of CPU. The other 1.5 are the engine, its guard and the hops |

At 0.90 of the peer for 3.7 ms, the last aim means 2.1 ms, which leaves 0.8 for all but the command itself.

Planning took a quarter of the root's instructions in a chain of 200, since it went over `main` again for each of its bodies. It now does so once.

## Left

- In a chain of 800, a quarter of the root's time is the search for a cut. In one of 200, a twentieth is the walk upstream in `leaders_of`.
- The broker's `victim` and `rivals` scan, but only while places are short, and not for each command. An index by urgency would have to change
  with each item of a pool, and a search that rejects every engine would still go over it. It wasn't built.
- Each item of a graph is committed by itself, and its `each` wakes 13 times for it.
- With `stop_early`, `has_failed_item` looks at every item before each start. `gather_all` looks at every item that is still gathering.
