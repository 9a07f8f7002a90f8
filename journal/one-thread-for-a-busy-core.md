# One thread for a busy core

**Problem.** The root took 53 µs for an item of `each-pool`, which is only 137,000 instructions. The profile was flat, except for an eighth in
`mi_malloc`, which has 3% of the instructions. That pointed to cache misses. The core ran on whichever thread had an input, and that
thread's connections stood still meanwhile.

These are µs for each item, as the median and the worst of three runs in turn. They are of one release build without link-time
optimisation, with a switch for each design, on 32 idle cores. `each-single` and `each-pool` had 100,000 items, and the others 3,000.

| Design | `each-single` | `each-pool` | `commands-graph` |
|---|---|---|---|
| Any thread | 22.6 / 24.3 | 52.7 / 59.8 | 743 / 793 |
| The run kept on eight cores | | 48.5 / 49.7 | 733 / 836 |
| One runtime thread on the root, not two | | 42.0 / 46.2 | 788 / 837 |
| A busy core's messages go to one thread | | 55.0 / 57.6 | |
| **So do the results of its jobs** | 20.0 / 20.1 | 37.0 / 39.4 | 421 / 448 |

The last was kept. The wrong guess was that messages alone would do. `try-input`, `pipe-lines` and `command-text` stayed within their ranges.
A stream of 400 MB through commands took no more CPU time, on a busy machine.

A core is busy when it has worked for half of the last 10 ms. Otherwise a second thread would wake for each message: with a
quarter, the root's CPU time for a command of `commands-pool` rose from 387 to 537 µs, and the rate stayed. That row wasn't timed with a half.

One runtime thread also saved 7% of the root's CPU time in `commands-pool`. It wasn't kept, since that thread would have to
encrypt for thousands of engines.
