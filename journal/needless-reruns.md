# Work that ran again for no reason

## The problem

With no fault, a command that had succeeded could run again, even for ever. The simulator didn't see it, because it stopped
counting starts in any run that had a retry. It now follows which commands depend on a retried one, and allows no other a
second start. That check failed on 21 of 30,000 seeds.

## Causes

| Case | Cause | Fix |
|---|---|---|
| An `each` with `retries`, whose reader stops early | The `each` stopped for good, on the strength of output that the retry then took back. It ended short and was rewound, with its count of failures at 0. | An `each` with commands never stops, unless it says `stop_early` |
| A command fails before it has read its input | Closing the input stopped the reader, and the rest was dropped before the retry asked for it | Inputs are kept while retries are left |
| A reader of two commands, one of which is retried | It goes back on both, and nothing had kept the other's output | The plan retains what is read downstream of `retries` |
| A repeatable command is retried on unrepeatable input | Its readers stayed ahead of the replay, and were rolled back later, when the start was gone | A retry rolls its readers back at once |
| A command in a `try` started 129 times after three freezes | A delegate that ended before its next flush never said which stored checkpoints it had found void. Every new one offered a dead attempt's failure, its readers stopped on that, and the true output had to be made again. | It flushes before it ends, if it has voided any |
| `resume` ran every item twice | The new root stood in for finished items whose sinks it had never checked. It found out when the last commit was refused, and started the whole `each` again. | Replaying the journal drops such checkpoints |
| A retry reads a command's output that came through another hand-off | Such a wire counted as cheap, but both engines had ended by then | The plan keeps whatever is read again and has a command anywhere upstream (`plan/setbacks.rs`) |
| Output is taken back inside an item, or an item starts from checkpoints | Its file was read again, which started the later items, or the command before them | Its body is retained |
| `concat(header, flaky)`, with part of the header acknowledged | `concat` had no checkpoint, so it took the header back too, and all of `main` started again | A rollback spares what is settled |
| A search's reader stops on output that a retry takes back | The search started again, with no failures counted | It goes on with the item that it has |
| `concat(build, flaky) \| take(n)` | Going back, `concat` ran ahead into the end of `build`, which had been stopped | A kept stream that was stopped is made again only once it has been missed for a second |

The livelock showed in 8 of 100,000 seeds of its own program, and none of six that were replayed has it now. A script for it
passed without the fix four times: it needs relayed data, and so little of it that no flush is urgent.

## Options that were dropped

- **Keeping every reader of a retried step from stopping.** It would hold back endless producers that wait to be stopped.
- **Never dropping a stopped command's output while a retry is possible.** Only some streams are known to end. So if readers
  stop on the strength of output that is then taken back, and truly need more the next time, its command still runs again.
- **Retaining all costly streams in a frame that starts from checkpoints.** It would spool a whole live stream after each
  `resume`. So a command that was under way at a `resume` can still start twice, as it did in 17 of 30,000 seeds: it starts
  before every reader has said how far back it needs.

## Missing events

In a nest of three levels, the grandparent's release of an engine overtook that engine's own word of a child, which the root
then ignored. Counting messages, or a farewell before each release, would have made the run's end wait for a round trip.
Sending that word up the tree keeps the order with no new state.

## Other seeds that failed

- **An engine passed its buffer by a few percent.** Small pieces were joined to a cell that readers had begun, so each
  connection kept up to 1 KiB that they had passed. Such a cell is now closed.
- **Recursions that never ended** were the generator's: its estimate let small streams multiply. Given more steps, two
  finished rightly, one after 127,182 commands. The third was stopped after six minutes.
- **An item gives way in its pool with no fault.** Its engine counts as standing still while it waits for another to start.
  That is still so: the pool can't tell a slow start from a shortage that only giving way would end.
- **A retry restarts a step whose readers had stopped.** The step seeks its other input for a moment, and the command behind
  that is run again. That is still so. It showed in none of 40,000 seeds of size 9, and in seed 13774 of size 40.
