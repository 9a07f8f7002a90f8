# Never deadlocking on capacity

## The problem

Parents can take every place and then wait for children. Later items can hold places while they wait for an earlier
one that has none. Several runs can each hold part of what they need.

Reserving a run's least set of engines before admitting it would solve all three, but that set isn't known when an
`if` or a recursion depends on data, and a user's own orchestrator would have to implement reservations. So engines are
taken back instead, in a fixed order, as in wound-wait locking. The reservation scheme was not built.

## The design

Any program can finish with one item of each `each` at a time, and one engine in each pool. The broker calls a want
*essential* if it is the earliest item at its place in the program and its parent is essential too. Everything else
gives way to those. Between runs, essential requests go by age, and the youngest stuck run gives way.

The orchestrator queues what it has no room for and says so. The broker then keeps about four requests in the queue, so
3,000 wants at a capacity of 200 cost under four orders each, with no polling. The run picks its own victims, since the
orchestrator can't know what an engine is doing.

## How it was tested

`crates/orchestrator/tests/model` runs the real broker and scheduler around random trees of `each`es and pools, at or
just above the least capacity that could serve them, with quotas, delays, refusals and kills. With 6,000 seeds of one
run and 6,000 of four runs together, every run finished. Each rule was then taken out in turn, with 300 seeds:

| Without | Result |
|---|---|
| Any eviction | Four parents at a capacity of 4 fail, and so does the tree. |
| Evicting engines that don't wait for a child | Hangs at seed 6. From outside, a later item that waits for its turn looks busy. |
| Evicting a pool's further engine whose child has no place | Hangs at seed 6. It is optional, but the item that it took isn't. |
| Taking engines from younger runs | Hangs at seed 1 of four runs. |
| Holding less urgent kinds out of the queue | No hang, but the tree at a capacity of 10 takes 571 s instead of 316 s: freed places go to new parents. |
| Pausing a pool's growth after such an eviction | No hang, but 289 evictions instead of fewer than 10, for a pool of two at a capacity of 3. |

The guess that holding kinds back was needed against livelock was wrong: the orchestrator's priorities already give a
freed place to the essential want. It stays for the throughput.

## Costs

- An engine that is evicted loses its work. Idle and stuck engines go first, then the latest item, and a busy one only
  after 2 s. Between runs the patience is 30 s, unless every holder is stuck.
- Only essential wants evict. So stuck parents of later items can sit on places that an earlier, inessential item could
  use. At a capacity of 10 the pooled tree takes 450 s, against 721 s at 4. Evicting those too should be faster, but
  would throw away whatever a parent does while it waits, for a run that was going to finish anyway.
- The broker can't tell a long step from one that waits for the missing engine. So it counts a wait toward the deadline
  unless an earlier item holds the place, or a holder finishes or reports progress. A hopeless run therefore fails at
  the deadline and not at once.
- Each event costs the broker a pass over the kinds of engine in use. That suits hundreds of kinds, not many thousands.

## One step at a time

That rule left every step outside an `each` essential, so a test that waited for a build could hold the build's place,
and four parents side by side could hold the places of their children. The program's order settles it: producers come
before their readers, so the earliest unfinished step needs nothing from a later one but room for its output.

| Tried | Result |
|---|---|
| Evict any later step after 2 s, as for items | Not built: it would throw away a long, independent build. A victim must have stood still for two beats, or all rivals must be parents that wait for a child. |
| Evict only | A producer with more output than a window never ends, since its reader has no engine. Its parent now takes the output into the spool. |
| Evict and take output | Random programs in the simulator, on as many engines as they are deep, went round in circles: 1 in 259 with no fault, and 1 in 87 with faults. The victim had read part of a stream, which was dropped, so its next attempt rewound the producer, which evicted it again. |
| Also keep the victim's inputs whole | 400 programs pass, with and without kills, partitions and crashes of the root. |

Hosts add a second cause: there is room in all, but a parent sits on the only host that its child fits. Best-fit
placement would avoid the simplest case, but gives up spreading and still fails on tags. So the orchestrator names the
engines that would fit elsewhere, and keeps that host as the run's last choice for others.

## Found later

| Trouble | Cause | Now |
|---|---|---|
| A run waited past its deadline beside an idle pool engine | Pools shed idle engines only for essential wants. The want stood behind the idle engine's own claim, so it wasn't one | They shed for any want that isn't optional |
| A step that `hand-off` had moved was given back with its whole subtree | A move's want is optional, and its claim stayed so | It is required from when its engine arrives |
| Two engines that vanished on their way cost 45 s and then 90 s | Until one arrives, the patience doubles, in case starts take minutes | The batch still doubles, and one more engine is asked for every 45 s |

Not doubling at all was the obvious cure for the last. But overdue requests are trimmed to the number that is missing,
so with starts of 100 s and one lost engine, every replacement would be dropped before it arrived.
