# Thousands of engines under one root

## The problem

From about 2,000 engines that read one stream, sound ones lost their leases, and at 2,500 the run could fail. On a starved machine
with a short lease, sound runs restarted whole subtrees until `--attempts` was used up. The root's time for one more item of a pool
was 99 µs with 8 engines, and 302 µs with 512.

## Leases

**Grants no longer need the core.** The parent's ends of leases are a small book under a lock of its own. On the root, one thread
accepts connections, carries the urgent pipes, and answers asks from that book. Three things keep that exact:

- The core's clock may be a whole turn behind the last grant. So whatever ends a lease first closes it in the book, and counts from the
  later of the two times.
- An engine is in the book from when it is ordered. Answering any unknown engine would have renewed one that had since been given to
  another parent.
- The watch for a take-over runs on the same thread, so a root that can't learn that it was replaced grants nothing either.

Other engines have no such thread. It would cost a process id for each, and one whose core is stuck for a lease should be replaced.

**A lapse is a tenth of a loss.** An engine's last word says that its lease ran out, which shows that it was alive and in reach.
Counting nothing would let work that stalls every engine go on for ever. The word also says that its commands are gone, which
spares the next attempt a second lease where an exit notice was overtaken.

**Not built:** letting an engine that wakes after its lease ask to carry on. Its commands are gone or frozen by then, and dormancy
already saves the frozen ones.

## Starts

With all of the above, 600 engines on a machine at a load of 90 still lost 362 and 1,045 in two runs, nearly all before they had
been given work. They were up after 22 and 38 s. Two things changed together, and the next run lost none and was up in 8 s:

- Handshakes were accepted on the lease thread, but a mistake ran them on the core's. The profile showed X25519 under the wrong name.
- At most 96 starts of a kind are under a second old. Quick starts thus go at the pace at which the root takes greetings. Each start
  that turns out slow widens that by one, so a cloud is asked for 5,000 within 6 s.

## Scans

| Where | Now |
|---|---|
| A stream looked at every reader for each event, and each sender looked at them all again | The window is worked out once. A stream with over 32 readers is served once for each 32nd of them that has news, or after 10 µs for each. |
| `serve_pool` | Totals, and ordered sets of free members and of lanes |
| Expiry, silence, orphans, departures, held attempts | Indexed by time, ancestor or path |
| `Gone` to every engine for each loss | Gathered for 0.5 ms for each engine over 64. The parent hears at once. |
| A chunk's borrowers, a line's followers, pins, answers to `status` | Looked up or counted |

Serving only the readers with news was the other design for streams. About thirty places sum over readers, and each would have needed
a count that is kept in step. Serving less often needs none, and costs a stream of 5,000 readers at most 50 ms of delay.

The simulator counts looks at these collections, and messages, at 160 and at 640 engines. One meter hid two scans behind the many looks
at readers. With a second, it showed that every engine worked through every loss, and that a pool reviewed all its silent members each
time.

The broker's `victim` and `rivals` still scan. They run four times a second at most, and only while places are short.

## The question for separate machines

One machine has 32,768 process ids, and an engine takes five to seven. Do 5,000 engines come up under one root with default options,
flat and as a tree, and does the loss of 500 at once take any others? Ten hosts of 4 cores and a root of 8 are the least that lets one
machine be a tenth.
