# Keeping leases on a full link

## The problem

[On many machines](scale.md), 1,100 runs asked for twice what their service's link carried. 15,000 healthy engines lost
their leases, and most runs failed. Overload should cost only time, and the lease must stay exact.

The same happens between network namespaces, with a rate limit in a router between them. A limit on the sender's own
device shows nothing, because the kernel then holds TCP back itself. Two things add up:

- TCP keeps a few packets of every connection in flight, so enough connections overfill any queue. Lease messages then
  wait for seconds, or are dropped with half of all packets.
- A connection that was silent for a quarter lease was closed. The kernel went on sending its data, and its successor
  needed a handshake through the same queue before sending that data again.

## The design

- **Bulk writes to another machine follow pings on the control pipe**, which meet what a lease meets. An answer that is
  150 ms late halves the window, and nothing is written while one is overdue. Below 4 KiB the sender rests between
  writes, down to 2.6 KB/s. Runs need no knowledge of each other.
- **A silent control connection is kept** for a whole lease while another is dialled, and a bulk one to another machine
  gets a lease too. An abandoned connection is reset.
- **Each engine leads its own session.** This is for processors, not links: Linux shared them equally between sessions,
  and each command had one. A busy tree 8 deep with a 2 s lease on two crowded cores lost 9 to 19 engines in each of four
  runs, and none in two runs with the change.

Leases and `--attempts` are unchanged. Admitting runs by load wasn't built: the runs that collapsed had long been
admitted. Nor was counting other traffic as life, since only a grant can tell a child how long its parent will wait.

## Measurements

All are on one 32-core machine that other work kept at a load of 60 or more, one run each. The first row checks every
output byte, and the others only how each run ended.

| Case | Before | After |
|---|---|---|
| 300 runs of the `bench/scale` mix on 10 hosts, let go at 6 a second into 600 Mbit/s, about three times too much | 1,712 engines lost. 25 runs failed or were unfinished 200 s after the last was let go. | None lost, all right, over in 177 s. The link was 96% full. |
| 100 runs of 2 engines, 10 Mbit/s, a 60 KB queue | 95 unfinished at 100 s, 17 lost | None lost. Median 66 s, last 115 s. |
| 60 runs, 10 Mbit/s, a 20 MB queue | 73 lost. Median 80 s, last 86 s. | None lost. Median 51 s, last 81 s. |
| 60 runs, 40 Mbit/s, a 100 MB queue, packets of 60 KB | 7 lost. Median 25 s, last 28 s. | None lost. Median 18 s, last 31 s. |

The first row's "before" shared the machine with another test, at a load of up to 500. With one of the 10 hosts killed
during that overload, "after" was again all right, in 183 s.

The cost is in the tail: a stream that was slowed to the floor takes seconds to recover, while the link is partly idle.
It doesn't show on a free link: 1 GB through 8 levels took 2.7 to 3.9 s, against 4.7 to 7.5 s before, three runs each in a
changing load.

On separate machines, the 1,100 runs that had collapsed [were all right](scale.md#the-second-round), with no
engine lost.

## What failed on the way

The figures are for the second row.

| Try | Result |
|---|---|
| Pings alone, with slices of 16 KiB, then of 4 KiB | 3 and 10 lost, and 47,000 and 50,000 packets dropped |
| Growth in proportion to the window, in case the steady share of late answers was too high | 5 lost, and 50,000 dropped. A wrong guess: a queue that is full in bytes still takes a small ping, so pings saw little of the loss. |
| Also counting the kernel's resent bytes, above an eighth of those written | 5 lost, and 30,000 dropped |
| Also a first window of 16 KiB instead of 64 | 1 lost, and 20,000 dropped |

At a load of 500, one stream through 8 levels then took 140 s instead of 10. Starved engines answer pings late, so the
likely cause is that it sat at the floor. Now a late answer doesn't shrink a window below 1 MiB while the kernel reports
a quick path with no loss. That load wasn't tried again.

## Steady random loss

On VMs with 1% loss, 1% reordering and 15 to 25 ms of delay each way, one hop carried 10 MB/s against plain TCP's 17. Four
levels with `--relay` and a 2 s lease lost no engine, but took 43 s for 100 MB, and their output paused for 16 s. A run of
the history check under those conditions once paused for 40 s.

A trace between namespaces showed how a hop gets slow. A lost ping is a late answer. A hop that waits for another goes
idle, and starts again from 16 KiB. TCP's resends of the last large write then count against that small window, which was
halved four times in a row and took 3 s to recover.

Counting resends against a slowly falling figure for recent writes made no clear difference, so it wasn't kept. In eight
runs each, the median was 18.8 s against 20.4, and the longest pause 9.0 s against 5.9.

The long pauses came from [forgetting the window too soon](bugs/stalls-under-loss.md) with a short lease.

## Handshakes

The test with 48 engines behind one long queue twice lost a lease on a very busy machine. On one core beside spinners it loses dozens.
A dial had a quarter of a lease, 1.25 s, for three round trips, and the queue alone held up to 0.9 s. It was then cut off and made again.
A starved root thus did handshakes for callers that had left: 263 connections brought two engines up in 36 s. Asks waited behind those.

- A dial that runs out of patience goes on for another lease, beside its successors. Just waiting longer would leave no time to replace
  one that a fault had silenced.
- No handshake is begun with a caller that has closed.
- Handshakes begin one at a time, with a look at the other sockets between them.

| Beside, on a machine at a load of over 100 | Before | After |
|---|---|---|
| 4 spinners on two cores | None lost, 59 s | None lost, 46 s |
| 3 spinners on one core | 23 lost, 60 s, 1,042 connections | None lost, 42 s, 356 connections |
| 6 spinners on one core | 43 lost by 68 s, with a third sent | 12 lost by 64 s, with all sent |

One run each. In the last row the root gets 2% of a core, and the lease is 5 s. The first two changes alone were no help there: 70 were lost.

## What is left

- Under steady loss, a chain of hops pauses for up to two seconds.
- Batches under 16 KiB ride on the control pipe, and aren't slowed.
- Only Linux reports losses and round trips, so other systems go by pings alone.
- Streams yield to any other traffic that keeps a queue 150 ms longer than it was when they began.
