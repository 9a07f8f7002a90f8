# Bounded memory without deadlock

## The problem

Bounded queues deadlock a correct program when one reader of a fork waits for the other. The first design drained a
waiting treatment's inputs "while nothing that could unblock it moves", which needs a stall detector across engines.

## What was built

Every test is local. A full pipe drains to the spool when another reader of its producer is starved and the slow reader
has stood still for 20 ms. Past half the quota it goes on only if the slow reader is *stuck* (waiting for another input),
which is one bit in each credit message. At the quota the slow reader's data is dropped and made again, or the run ends as
`over_limit` if it can't be.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| Equal shares among flowing pipes are enough | The first hand-offs of a storm took 2 MiB windows before the rest arrived. The root reached 233 MiB with 300 items of 8 MiB, and 560 with 2 MiB items | Pending hand-offs count as flowing: 97 MiB with 8 MiB items |
| A pipe that has ended takes no share | Spooled item bodies were sent with 4 MiB windows each: 528 MiB, and 2,210 MiB at full size | They count while a slot has unread data: 251 MiB |
| Pages may use whatever memory is free | That 251 MiB | Pages that are read back get a quarter of the buffer: 153 MiB |
| Counting a slice's length is near enough | Small slices of spool pages kept 256 KiB allocations alive: 137 MiB under `--memory 64MiB` | Small parts are copied, and pages shrink with the share: 50 MiB |
| Draining can wait for free memory | Other pipes held it, and a starved reader waited for ever | A starving pipe can always drain through its reserved share |
| A page may be unloaded whenever memory is short | The page itself used up its reader's room, so it was loaded and unloaded for ever | A reader keeps the room that it had before it waited |
| Recomputing always ends | Two readers can undo each other's progress | 64 overflows of one pipe, or 4 if a command must rerun, are `over_limit` |
| A window should grow whenever credit runs out | On loopback it grew to 28 MiB a hop, and a kill redid up to 243 MB | It grows only as far as the measured round trip needs: 124 MB at worst in the same test |

The figures are the root's peak resident size in single runs on a heavily loaded 32-core machine.
