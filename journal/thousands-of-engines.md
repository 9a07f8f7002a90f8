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
- No grant outlasts a lease from when the run was last known to be this root's. Running the watch for a take-over on the same thread
  [wasn't enough](bugs/replaced-root-renews-leases.md).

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
  that turns out slow widens that by one, so a cloud is asked for 5,000 within 6 s. That still delayed a storm of 300 slow starts, so the limit is 320
  until one has been quick. The runs on separate machines came before that change.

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

## On separate machines

[The benchmarks](earlier-figures.md#one-large-run) have the figures. **The first two runs collapsed**, although 2,500 engines had passed on one
machine. Starts stalled after 12 s, at 4,700 and at 3,200, and in the first the engines began to go at 48 s. Three changes together cured it:

- A chunk takes milliseconds for each hop, so the end of a line of thousands waits beyond the 8 s after which a reader turns to the holder.
  That fits when the stall began, but wasn't traced. Lines got sections of 128, and [now branch](#what-starved-the-hosts).
- Each reader that waited asked the root about each chunk every second. The root looked at every borrower for a detour, and at every customer
  for what to send next: 42% of its time. Both are bounded now.
- The core then answered late, so every engine dialled again every 2.5 s, and handshakes filled the lease thread. A connection whose bytes
  the other kernel has confirmed is no longer dialled again early while leases still come.

### A larger input

With 8 MB in place of 1 MiB, [the hosts starved](bugs/wide-input-starves-hosts.md). One run each, all stopped by hand:

| Build | Result |
|---|---|
| Debug | 4,600 lost in 3 minutes. The 300 that were left each had up to 680 connections. |
| Debug, with a reader's patience doubling at each doubt | No better: 3,800 up, 700 lost in 90 s, and 25,000 connections on a host. The guess that repeated fetches were the load was wrong: a host had sent only 350 MB. |
| Debug, and a reader in a long line keeps its supplier | All up in 37 s, with 8,000 to 13,000 connections on a host, but 1,421 lost by 112 s |
| The same, optimised | 75 lost by 96 s, and 311 soon after |

### What starved the hosts

It shows on one machine too: 500 engines in five network namespaces, pinned to four cores. Engines that share an address skip the throttle
and the slices, so the namespaces matter. Four things each turned a lack of CPU into more work:

- **Readers changed suppliers.** A handshake that took a second counted as silence, and a chain of 128 took longer than a reader waits.
  A line of over 128 is now a tree with two followers each. A reader keeps its place unless it has waited 2 s, displaces nobody, and is
  eight times as patient. The first of a section already sent each chunk twice, so the slowest link carries no more than before.
- **The throttle took a busy receiver for a full link.** Its kernel acknowledges unread data up to 40 ms late, and TCP resends the tail
  meanwhile. `ss` showed every resend reported back as a duplicate. Those no longer count as loss, and a clear path may take 50 ms.
- **Readers made their input's chunks small.** Hand-offs that wait for an engine take shares of the buffer, so with 500 the rule gives
  chunks of 50 KB. Each costs every reader some eight messages. An engine's producers now divide a 32nd of its free buffer for them.
- **Waiting was dear.** A reader looked at its fetches four times a second and reassured its followers three times. A host of 100
  engines sent 4,500 packets a second while it moved 3 MB. In a long line both are eight times rarer.

Debug builds, one run each, with each change added to the last. Other work kept the machine at a load of over 100, so the share of
the cores differs, and the rows don't give each change's own gain. A host has about 690 MB to receive.

| Build | Cores that the run got | Result |
|---|---:|---|
| Before | 1.6 | 23 lost by 60 s. A host had 162 MB and up to 1,726 connections. The root had sent 164 MB. |
| Before | 2.3 | 13 lost by 36 s, and 54 MB |
| The tree, and [slow handshakes](overload.md#handshakes) | 2.8 | None lost by 32 s, 106 MB, 657 connections |
| The throttle | 3.0 | None lost by 49 s, 429 MB |
| Larger chunks | 1.5 and 1.8 | 60 lost by 59 s, and 37 by 48 s |
| Rarer waking | 2.3 | Right in 54 s, none lost, 626 connections. The root sent 44 MB. |

The question left for separate machines: do 5,000 engines on ten hosts of 4 cores now read 8 MB with none lost? One machine lacks the
process ids. They did, in one run of a debug build: all up in 43 s, all data delivered by 48 s, none lost, and every digest right.
The host that was watched had no idle time for 30 s, and up to 3,415 connections. The root peaked at 159 MiB.

## What still grows

For items of a `worker` pool, the root took about 0.11 ms each with 8 engines and 0.33 ms with 512, in 2 s of profile each on a busy machine.
Whole runs, with their starts, gave 0.22 and 0.65 ms, against 0.12 and 1.17 for 0.2.0. No function of `placement` is among the costliest
any more. `follow_settled` and the collecting of lists were, [until later](root-cpu.md).

Nothing was found to grow with bytes: the root's heap peaked at 12.0 MB for 3 GB and 12.5 MB for 15 GB, under `--memory 64MiB`.

## Storms on a busy machine

Two storm tests passed their 120 s at a load of 176. It isn't a regression of that size: side by side on four cores each, release builds
took 25.3 s for 0.2.0 and 28.4 s now (under a profiler for 4 s), with 11.1 and 12.9 s of the root's CPU. The debug build takes 42 s, and
its root 24 s.

The root is the limit. Under `--memory 64MiB` each of 300 streams has a window of 13 KB, so 1.2 GB goes in pieces of 7 KB, each a job on
another thread. 30% of its samples are in switching and waking threads, and no other function has 2%. It serves 100 engines evenly, so
they all finish within two seconds of each other, and there is no output before. A root with a sixth of a core would show nothing for
over a minute. That run itself wasn't repeated.
