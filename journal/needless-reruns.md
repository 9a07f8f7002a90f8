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
  `resume`.
- **Dropping every provisional checkpoint at a `resume`.** It would lose finished items that wait behind a slow one.
- **Evicting the latest step first in a jam.** It moved seed 615733's timing, but the loop was still there on one engine.

## After a resume

With the check of second starts turned on for resumed roots, and only crashes and cancels as faults, programs of size 12 failed
it in 17 of 12,000 seeds once the first two rules below were in, and in 12 of 24,000 with all five.

| Cause | Rule |
|---|---|
| A reader at a dead attempt's position pinned nothing before it, and was then sent back | A nondeterministic stream keeps its data while a reader is unchecked |
| A reader's old position happened to agree with the new attempt, so the start was dropped | A reader that got there without this attempt goes back anyway |
| The same, where only a later part of the stream is new | The first rule holds for the whole stream |
| A producer went on from the middle while a step with no checkpoint waited for a value | Such a step counts as asking for the start |
| A command ran again for one output, and later for another | It keeps all its outputs |

The rest weren't traced but for one, whose late reader was beyond a hand-off. So random seeds don't have that check, and
`stories/resuming.rs` does.

## Loops and divergences

| Case | Cause | Fix |
|---|---|---|
| Two hand-offs took each other's place for ever | With one engine and a full disk, the reader needed its input again, gave way to the producer, and lost its progress | A reader that must give way for data that the spool had failed to keep for it ends the run as `over_limit` |
| Two steps waited for memory for ever | An item of a later `each` counted as older by its number. And a turn was spent on reading a page | Age goes by the path too, and a turn lasts until it is used |
| Bytes were staged again with no fault | An outer cut still had a sink that an inner commit had overtaken, and the root refused it | A commit takes what it overtakes out of the cuts around it |
| `diverged` after a `resume` | A finished hand-off ran again for one settled output, with no checkpoints of its other steps | Such a guest flushes before it ends |
| `diverged` after a `resume` on one engine | Output taken in for an absent reader was sought from 0 | The producer answers such a guess with where it is committed |
| A retry cost an earlier item, or an item's other commands | An `each` goes back to a file's start, and an item reread its file | The plan keeps both |
| Losing a long item restarted `main` | Thinning dropped the checkpoint at its start | The newest aligned one stays. Items inside the item still push it out |
| A page was written for ever on a full disk | A page of references has no bytes, so it fitted a quota of 0 | It counts as one byte |

## Missing events

In a nest of three levels, the grandparent's release of an engine overtook that engine's own word of a child, which the root
then ignored. Counting messages, or a farewell before each release, would have made the run's end wait for a round trip.
Sending that word up the tree keeps the order with no new state.

## Other seeds that failed

- **An engine passed its buffer by a few percent.** Small pieces were joined to a cell that readers had begun, so each
  connection kept up to 1 KiB that they had passed. Such a cell is now closed.
- **Recursions that never ended** were the generator's: its estimate let small streams multiply. Given more steps, two
  finished rightly, one after 127,182 commands. The generator now bounds them, and the third seed passes at once.
- **An item gives way in its pool with no fault.** Its engine counts as standing still while it waits for another to start.
  The pool can't tell a slow start from a shortage, but the root can, and now tells it at each beat.
- **A retry restarts a step whose readers had stopped.** The step seeks its other input for a moment, and the command behind
  that is run again. That is still so. It showed in none of 40,000 seeds of size 9, and in seed 13774 of size 40.
