# Second copies

## The problem

[Lineage](lineage-of-items.md) makes a lost item again by itself. But whatever had waited for the lost attempt goes back too, so one holder that
was lost behind a barrier or a shuffle cost the whole next stage: 12 s of finished work beside its own 3, in `churn-shuffle`, for each such kill.

## Options

Only the last was built. The others were compared by reasoning.

| Option | Why not |
|---|---|
| Settle more as losses come | A few lines, and it outlasts parents too. But every copy crosses the root's one link, which [was the limit](where-the-time-goes.md) at full size already. |
| The parent takes the chunks in, as it does from a holder that leaves | The same link, and its spool would then be needed. |
| A second holder in each `Loan` | Loans are out before anyone knows whether a copy pays, and every reader would have to hear of each change. |
| A stamp for each item | It spares later items of a pipeline. A barrier or a shuffle rests on every item, so it spares nothing here. |
| **The parent has a sibling cache the chunks, and claims them if the lender goes** | Chosen. Readers hear the `Moved` that they already knew. Each engine sends its output once more, and takes in one other's. |

| Question | Chosen |
|---|---|
| Does the parent wait to hear that a copy is made? | No. It asks when it needs one, and the answer may be no. So the partner may drop a copy at any time, and says nothing. |
| One partner, or a spread? | One. With a spread, any two losses together void something. |
| When? | Each holder earns *time held × work at stake ÷ an engine's life*, and is copied when that covers its bytes at 100 MB/s. No forecast of the time is needed, and copies never cost more than the risk that was run. |
| The stake? | All unacknowledged work that reads a command's output, is dealt out to an `each`, or is linked. Of any other, only the holder's share. |
| An engine's life? | The mean of the last 16 losses, or `--machine-life` if that is shorter. Starved engines don't count. |
| A silent holder? | Its chunks are claimed when its lease is overdue, which is after 3 s of the 10. |
| With no loss and no setting? | No timer runs and nothing is sent. A reader that has cached a shared chunk is still asked for it. |

## Figures

`python3 bench churn`, for `3291e3fe` without and with the copies, in turn on 32 cores. A cell has the medians of two sets of five seeds, and then the
worst run. Three rows ran side by side, which lengthened some unharmed runs by up to a half, so the times are rough and the seconds redone aren't.

| Row | Time ÷ unharmed, before | After | Seconds redone, before | After |
|---|---|---|---|---|
| `churn-pack` | 1.12, 1.08 / 1.13 | 1.08, 1.10 / 1.18 | 1.6, 1.4 / 2.0 | 1.4, 1.5 / 2.4 |
| `churn-pack-after` | 1.26, 1.22 / 1.43 | 1.11, 1.11 / 1.39 | 13, 12 / 14 | 2.5, 2.7 / 4.8 |
| `churn-barrier` | 1.08, 1.52 / 1.79 | 1.08, 1.04 / 1.09 | 5.4, 10 / 24 | 1.7, 1.8 / 3.1 |
| `churn-tree` | 1.18, 1.29 / 2.36 | 1.13, 1.24 / 2.50 | 7.3, 5.3 / 22 | 4.2, 4.0 / 29 |
| `churn-shards` | 1.15, 1.33 / 1.38 | 1.27, 1.21 / 1.34 | 2.0, 3.4 / 4.2 | 2.8, 2.1 / 4.0 |
| `churn-shuffle` | 1.14, 1.41 / 2.62 | 1.33, 1.20 / 1.50 | 1.5, 15 / 51 | 1.5, 1.8 / 3.3 |

Only `tree` still has runs over the target for work. In those that were traced, a parent was lost. What the claims on readers and on a silent
holder's partner gain by themselves was seen only in the simulator.

With no faults, in three pairs, `commands-pool` ran 2,843 to 3,027 commands a second before and 2,930 to 3,224 after, and `each-pool` 25,247 to
25,877 items before and 23,817 to 31,419 after. No loss shows, but the noise is wider than 2%.

Waves, on a busy machine, as the median of five seeds:

| Row | Seconds redone (unavoidable) | With `--machine-life 30s` |
|---|---|---|
| `wave-barrier` | 29 (17) | 25 (16) |
| `wave-shuffle` | 30 (21) | 18 (19) |

## Wrong guesses

**`churn-shuffle` had not got worse with lineage.** A kill either hits a maker's engine while takers run, or doesn't, at about even odds. So
a median of five lands on either side. Thirty seeds of each build, side by side on a busy machine:

| Build | Time ÷ unharmed, median / worst | Medians of each five | Seconds redone | Runs over the target for work |
|---|---|---|---|---|
| Before lineage | 1.37 / 4.22 | 1.03 to 1.76 | 35 / 241 | 19 |
| With lineage | 1.30 / 3.09 | 1.12 to 1.53 | 5.2 / 85 | 10 |
| With second copies | 1.18 / 1.69 | 1.02 to 1.23 | 1.6 / 5.7 | 0 |

The first build took an `each` inside a `let` for one that nothing waited for, since the plan marks only the outer wire. Its copies came
seconds late, and 4 runs in 19 still lost their takers.

## The bound, on random programs

`check/bystanders.rs` lets the oracle say what waits for what. Its first form failed 10 of 3,000 seeds with only kills. Some were its own mistake,
and the rest are its three exceptions: a producer that had left when its reader was lost, a finished hand-off that has an `each`, and
[a late reader](bugs/late-reader-reruns-successors-items.md). It also needs ample memory, since lineage gives way where there are only
kilobytes, and then every later item runs again.

## What is left

- **A first loss, and a wave.** In `wave-barrier` and `wave-shuffle`, all that is redone beyond the unavoidable had waited for a lost attempt. Nothing
  warns of a wave, so only copies in every calm run could help. Even then, half of the fleet takes both engines of one pair in four.
- A copy is under the same parent, and goes with it.
- A resumed root starts with no losses counted, and no run learns from the fleet's.
- A copy that its partner had no room for isn't tried elsewhere.
- A hand-off that has finished keeps no lineage, and a resting item is made again with the `each` inside it.
