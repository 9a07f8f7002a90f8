# Lineage of items

## The problem

An `each` joins its items' outputs into one stream, mostly as references to chunks on the engines that made them. When one of those was lost,
every later item ran again. With a kill every 3 s, a job of 9 s was unfinished after 60. The simulator missed it, since its check of waste
stopped at the first fault.

The `each` did keep joined items, frame and all, while their output was unread. Four slips defeated that:

1. Joining trimmed the item's own stream, which was the only place where it looked for references.
2. A lost item had no references left, so it looked safe, and was dropped.
3. An item that was opened again dropped its input.
4. Lost items were made again one at a time, as the join came to each.

And by design an item was forgotten once it was read, or its `each` had ended.

## The check, first

`Losses`, in the simulator, grants a command one more start for each lost attempt at itself or at what it waits for. Any other start fails.
A story says which commands wait for which, so random programs don't have this bound. `kill_one_in_every` never stops, and requires an end.
All five stories with the bound failed on the old code.

## Options

| Where the data of a joined item is kept | Why not |
|---|---|
| Its own stream, with its frame, until it is acknowledged | Tried in a prototype, and it mends the waste. But references hold loans, so holders would spool what had been read, and hand it to their parent as they left. Frames also end with the `each`. |
| The old joined stream, split at the lost item | Not built. A page of the spool may straddle two items, and a void chunk takes its whole page. |
| **A transcript, with small pieces and only the names of chunks** | Chosen. It holds no loan. It is whole for just as long as something else keeps the chunks, which is just when a reader could ask for them. |

So the slips weren't mended one by one, and have no figures of their own: no code is left in which they could occur.

| Question | Chosen |
|---|---|
| When is a lost item made again? | As soon as an unread chunk of it is void. Waiting for the reader put the work after the last item. Shared chunks wait, since every reader may have a copy. So do items with `once`. |
| How many at once? | The width. The head never waits for a place, since later items may be waiting for it, so each loss may add one. |
| Its input? | Kept if a command made it. Otherwise a second reader takes the item's own range, so that inputs aren't spooled for a loss that may never come. |
| Does a finished `each` stay? | No: it finishes, and leaves its records with its node. Staying would hold up its group's commit. Only a guest stays, for up to 10 s as before, since its frame goes when it finishes. |
| Records on disk? | No. They get a quarter of the memory for work, and then the oldest go. An engine stops taking references at a number of chunks of the same order. |
| A stamp for each item? | No. A mark must stand for all that came before it. With its old stamp, a later item would let a reader stay that had waited for the lost attempt, if the new one gave the same bytes. So readers still go back to the lost item, and an `each` downstream runs its later items again. |

## Figures

`python3 bench one-loss churn wave`, old and new in turn on 32 cores, with two rows side by side. Each cell is the median / worst of five seeds. A seed
doesn't fix which item an engine has, so `tree` depends on whether a leaf's engine or a branch's is hit.

| Row | Time ÷ unharmed, before | After | Seconds redone (unavoidable), before | After |
|---|---|---|---|---|
| `one-loss-pack` | 1.06 / 1.08 | 1.07 / 1.07 | 0.6 / 0.9 (4.5) | 0.6 / 0.8 (4.6) |
| `one-loss-pack-after` | 1.58 / 1.59 | 1.18 / 1.18 | 46 / 48 (4.7) | 4.6 / 4.9 (4.5) |
| `one-loss-barrier` | 1.00 / 1.17 | 1.01 / 1.05 | 0 / 12 (2) | 0 / 0.7 (2) |
| `one-loss-tree` | 1.01 / 1.54 | 1.50 / 1.53 | 0.5 / 8.5 (4.1) | 8 / 8.5 (0) |
| `one-loss-shards` | 1.05 / 1.05 | 1.08 / 1.13 | 1.2 / 1.3 (3.2) | 1.2 / 1.3 (3.1) |
| `one-loss-shuffle` | 1.24 / 1.25 | 1.14 / 1.16 | 1.5 / 1.5 (1.5) | 1.5 / 1.5 (1.5) |
| `churn-pack` | 1.09 / 3.59 | 1.06 / 1.18 | 1.6 / 140 (14) | 0.9 / 2.6 (13) |
| `churn-pack-after` | unfinished | 1.19 / 1.27 | 358 / 362 (53) | 11 / 14 (16) |
| `churn-barrier` | 1.41 / 3.10 | 1.17 / 1.44 | 25 / 133 (6.7) | 4.3 / 14 (6.9) |
| `churn-tree` | 1.12 / 1.94 | 1.21 / 1.84 | 1.5 / 16 (5.7) | 4.8 / 15 (5.5) |
| `churn-shards` | 1.01 / 1.60 | 1.01 / 1.93 | 0.2 / 33 (4.2) | 0.8 / 7.5 (4.9) |
| `churn-shuffle` | 1.14 / 1.57 | 1.40 / 2.17 | 1.7 / 32 (4.6) | 17 / 54 (11) |
| `wave-pack` | 1.55 / 1.56 | 1.34 / 1.35 | 36 / 38 (19) | 18 / 19 (19) |
| `wave-pack-after` | 1.75 / 1.78 | 1.32 / 1.32 | 50 / 51 (19) | 19 / 19 (19) |
| `wave-barrier` | 1.61 / 1.62 | 1.42 / 1.53 | 37 / 39 (17) | 29 / 32 (16) |
| `wave-tree` | 1.52 / 2.62 | 1.48 / 2.53 | 18 / 26 (17) | 17 / 26 (21) |
| `wave-shards` | 1.42 / 1.64 | 1.27 / 1.59 | 26 / 31 (13) | 13 / 31 (12) |
| `wave-shuffle` | 1.58 / 1.74 | 1.48 / 1.60 | 39 / 43 (20) | 24 / 30 (18) |

With no faults, `commands-pool`, `each-pool` and `matrix` were within 8% either way in three pairs, and the machine varied by more between pairs.

**`churn-shuffle` seemed to get worse,** in three more sets of five seeds too. [Thirty seeds of each](second-copies.md#wrong-guesses) show that it didn't.

**A wrong guess.** At first a chunk counted as shared only if its holder had lent it so. In a shuffle that happens later, at the `each`'s engine, so a lost
holder took back items that had read all they needed: 15 s redone, against 1.5.

**A wave** failed 3 of 30 runs with `--attempts 2` on a busy machine: work was sent from one dead engine to the next. A loss is now charged only if
its engine has been heard, or first employed, since the subgraph's last. It is the one other change in these figures, and redoes nothing.

## What is left

- An item that rests is made again whole, with any `each` inside it.
- An item with over a 64th of the memory for work in small pieces has no transcript, and runs again with a lost one before it.
- What has waited for a lost attempt runs again. Only [a second copy](second-copies.md) helps there.
