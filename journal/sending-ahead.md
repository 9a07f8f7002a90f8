# Keeping a pool's engines busy

**Problem.** An engine fetched, worked and sent in turn. A job whose work takes as long as its transfer took 3.0
times its floor. Each item also cost three round trips: 200 tiny commands on a pool of four, 70 ms from the root, took 11.2 s.

## Lanes

The owner could have granted each start, and sent only the input ahead. That still costs a round trip for each item, or
3.5 s for those 200. So the engine passes the turn itself: a *lane* is a slot with a queue, and the owner only hears
afterwards. A pool has at most `slots` lanes on an engine and `width` in all, so neither limit needs a message.

| Rule | Why |
|---|---|
| The turn passes when the process exits | A command's step ends only when its files have been read, which is at the link's pace. |
| A queued item takes its input only when the one before has all of its own | Sharing the link would make the first item wait twice as long. |
| 0.3 s of work is queued, from 1 to 16 items | It needs no measure of the round trip, and long items are never more than one deep. |
| A lane's items are in rising order | A later item may be stuck until an earlier one is joined. |
| Only the engine decides whether a recalled item is still queued | Its turn may have come, and it may be a `once` command. |
| A command that is needed again after its turn goes back to the owner, and then has a lane to itself | Its slot may be held by a later item that waits for it. |
| `each` begins items beyond its width only if all its commands are in one pool | Otherwise nothing would keep the others to `width`. |

What failed: the first version recalled items freely, and the simulator found bytes made again in runs with no fault. A
queued item's input had been let go once it was sent, and its checkpoints had reached the owner. Now its inputs are
retained, it is recalled only if they are whole, and it gives no output or checkpoint until its turn. An input that goes
round the owner can't be retained there, so such an item isn't queued. It still frees its slot early.

| Case | Before | After |
|---|---|---|
| 200 commands of 5 ms, pool of four, 35 ms each way, on the simulator's clock | 12.0 to 12.7 s, when no item is begun beyond the width | 0.72 to 0.73 s |
| That job, in times its floor: 384 MB, 100 Mbit/s, four workers | 3.0 | 1.38, 1.38 and 1.42 |

The first row is twelve seeds each. Its "before" is the same code with a second command in the body, which turns the rule
off. So nearly all of that gain needs both the queue and the extra items. Wall times here are from a machine with a load of
80 or more on 32 cores. Of the 10.6 s that the second takes, 1.3 pass before the second items start, and the rest follow about
0.75 s apart, against 0.64 at the link's rate. That was mostly [BBR](transport.md#bbr-on-a-short-path).

## A far root

With the root 70 ms away and with no cap of its own, that job took 2.13 times its floor (`busy-far`). The first guess was round
trips. A log of the link's throttle showed loss instead: its window doubled to 8 MB on a path that holds 2, TCP resent that over
several round trips, and each of those halved the window again, to 180 kB. Then it doubled its way back to the next loss.

| Change | Seconds, on a busy machine |
|---|---|
| None | 16.1, 16.8 |
| No throttle | 15.1 |
| One cut for one loss | 14.7, 16.8 |
| And slow growth from three quarters of the window that lost | 13.1, 13.6 |
| And two items queued, where a turn is under 20 round trips | 12.5, 13.3 |
| Two items queued, and only a smaller `--memory`, for windows of about 1.5 MB | 11.7 |

The cut, the slow growth and the second item are built. On an idle machine they gave 1.70, against 2.13, in three runs of each. The last row shows
what is left: a stream's window should follow the path's measured rate. A queued item also waits a round trip for its first byte.

## Workers

200 items of 50 ms, by a program that takes 5 s to start, took 172 s on six engines. With `worker: true` they took 7.0 s
twice, in a debug build. With one engine killed, 202 items were answered, in 11 s, since its replacement starts a worker too.

The second item that was redone had been answered, and its answer was still on the engine when the next one began. A worker's
answer of up to 4 KiB now goes to the owner with word of the item's end, before the turn passes. That takes no round trip.

A worker is nearly all in the runner. To the core each item is an ordinary command, so attempts, logs, `try` and queueing need
nothing new. A bare line each way was rejected: one stray `print` would shift every later answer to the wrong item, in
silence. So an answer repeats a random `id`, and every other line is the log.

## Stragglers

The first version of `duplicate` stopped a slow attempt and started another. [They now race](understudies.md).
