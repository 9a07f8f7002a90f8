# Second attempts: early replacements and duplicates

**Problem.** Recovery waited for one thing after another: the lease, then an engine, then that engine's inputs. And
`duplicate` stopped a slow attempt and started another, so an item that was merely large lost all that it had done. Only
pools had it, and it stopped after one restart in ten items, so a real straggler after a false alarm was left alone.

## One mechanism

Both need a second attempt that does no harm while the first may still be alive. Two ways were weighed.

| Way | Verdict |
|---|---|
| Put the attempt in every key, and let the owner hold two sets of checkpoints, sources and cuts | Not built. Every part would have to know of two attempts. |
| The second attempt tells its owner nothing until it is promoted | Built. To all others it is a replacement whose messages were slow, which they already bear. |

This *understudy* is a hand-off of its own in `placement`, so requests, pool slots and losses need nothing new. Its engine
queues every message for the owner. It starts no sink or child, and no command unless it may race.

| Rule | Why |
|---|---|
| A child is silent when its ask is late by a twentieth of the lease, and 0.5 s at least | It costs no message. But that is 0.5 to 3 s after the fault, so the wait for an engine starts up to 3 s late. |
| A parent that is late itself waits 0.5 s before it doubts | Otherwise a paused root would ask for a replacement of every child. |
| A silent pool engine's reserve takes only understudies | Anything else would run more commands than the pool's size. |
| A duplicate of a slow item takes a place in the `width`. One of a silent item doesn't | Otherwise it would wait for another item to end, with a spare at hand. |
| A duplicate's senders pin nothing and rewind nothing | Its inputs are retained instead, and it is dropped if they are gone. |
| A cut or a commit from the first attempt drops the understudy | It began before that, and might contradict it. |
| Each duplicate beyond one in ten doubles the patience | A hard limit was used up by large items. |
| Output that is held back comes out when half the spool is full | The first attempt has then won. Holding on would deadlock. |

## What the simulator found

It now writes `duplicate` and slow first attempts. In a run with no fault, such a command may start twice and no other may.

- Held-back output hung with small buffers: nothing counted as waiting for it, so it never drained to the spool.
- A duplicate that started from the first attempt's checkpoints could succeed without making the output, and then ran
  again. It now starts afresh.
- Releasing the loser voided the references that it had lent. The reader went back, and the winner ran again. The loser now
  stays as a holder, and the winner keeps its output whole.
- Draining the loser's engine restarted its other items, and all that had read them. It now lets them finish.
- A queued item's sinks had begun, so recalling it redid bytes. They now wait for its turn.

## Readers of a silent holder

A reader in a line already passed over a silent engine after a second, but waited a lease for the holder itself. Its lender
now names another borrower that has fetched those chunks. If none has, it still waits: making them again sooner would run a
finished command again for a pause of a second. A holder that sends slowly but steadily isn't noticed.

## Relays

A connection that had fallen back to the root's relay stayed there. While one is in use, each end that can now dials the
other every 2 s. The newer connection outranks the older, as after any break, so nothing else was needed.

The figures are in [the benchmarks](earlier-figures.md#faults-and-stragglers).

## Ending a silent engine

A released engine has 6 s to exit, which a frozen one uses up. So a parent tells the root who is silent, and the root has
such an engine ended at once when it is let go, or when the run succeeds. With one of four engines frozen among 24 items of
1 s, at four moments, the time added until exit fell from 3.9, 4.0, 6.4 and 8.9 s to 1.0, 1.0, 1.1 and 3.0 s.

A lost engine kept its place for those 6 s too. At full capacity its producer was then given back instead, and a `live`
one failed the run. Waiting a second for the place only put that off. It is now ended at once if others wait for its place.
Otherwise it keeps its grace, as does any engine that a `finally` or a failed run's log waits for.
