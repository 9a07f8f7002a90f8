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

## A worker that finds the core free keeps it

Leaving every result made each job of a chain wake two threads. That showed when `a_million_tiny_files_pass_through` ran out of time
with the mailbox forced open. These are that program's ranges with 100,000 files, in debug builds, on 32 cores at a load of 150 to 200.

| A job's result is left | Runs | CPU seconds | Thousands of context switches |
|---|---|---|---|
| Never, nor any message | 7 | 5.0 to 6.4 | 15 to 31 |
| Whenever the core is busy | 7 | 7.0 to 10.2 | 83 to 128 |
| Unless the core is free and its thread sleeps | 3 | 7.9 to 8.4 | 52 to 70 |
| **Unless the core is free** | 2 | 4.8 to 6.7 | 23 to 29 |

The last was kept. The first table was measured before this change.
