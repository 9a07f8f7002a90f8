# GPUs are held only while they work

## Items took their GPUs at the start

Eight titles of 90 s on a core and 2 s on a GPU held 647 GPU-seconds. The broker holds a want back by its forecast, which follows
only the first item. Following every item there would cost the root a message and a schedule for each. The owner already sees the
input, so it now puts the hand-off off until that begins. That costs one engine start of latency, so it is done only for GPUs.

## Two models on one GPU

Ten items took 120 to 143 s. The second pool's first engine was essential and belonged to an earlier item, so after 2 s the broker
evicted the first pool's, which was 2 s into a 5 s load. Work on a GPU is no longer evicted for mere impatience.

That alone can't do better than six loads, since a `width` of 4 lets each model see four items at a time. Putting both pools on one
engine would give two loads, but two models that each asked for a device may not fit in one. So items that wait for a pool of workers
with no GPU stop counting in the `width`.

## Shrinking

A timer on each engine doesn't work: free engines take turns, so a trickle of items keeps all of them fresh. The pool instead
remembers the most items that it has had within `idle`. The default is what an engine costs to replace, which bounds the waste at
about that cost whatever comes next. A pool that has shrunk no longer asks ahead, or each item would bring it back to its size.

## Splitting by backlog

The broker never takes an engine from one optional want for another, so the first split stood for good. Backlogs and turn lengths are
known to the owner and not to the root, so the owner retires one engine of the pool with the least work for each, if the other would
still have 1.25 times as much.

The first version counted the items that wait in each pool. In a pipeline those pile up at either pool when both are matched, so the
split swung between 3 to 1 and 1 to 3. There it now goes by how many items each pool has had.

The first version of the run-ahead woke the `each` only when the root spoke. It took 22.6 s, with four loads.

## On real processes

One run each, on a busy machine, with sleeping workers.

| Case | Result |
|---|---|
| Two equal models on four GPUs, 250 items, 50 s at best | 2 to 2 from 10 s on, 57.6 s, six loads |
| The same, with the second three times as slow as the first | 1 to 3 from 15 s on, 59.7 s, seven loads |
| Six engines behind a source that is quiet for 50 s | Down to one within 15 s of the start, or to none with GPUs |
| Two models on one GPU behind a slower step, 40 items | 14 engines in turn: a pool that is empty for a moment gives its GPU up |

## Who shares a device

At first the orchestrator and the host's agent each chose the fullest device with room, and were taken to agree. They broke ties
differently, and a restarted orchestrator packed the running engines afresh. With a half on each of two devices it saw a free one,
the agent refused the engine, and the host was passed over as failing. Now the orchestrator alone chooses, and names the engines to
share with. An agent that joins says who shares.

## A worker's hard links

Kept files are read while the worker has its next item. One that linked a reused file into each item's folder rewrote the earlier
item's output. Holding the worker until the files are read would idle it behind a slow reader, so a kept file that has a name
elsewhere is copied first.
