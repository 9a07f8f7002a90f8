# Slow hosts

## The problem

A host whose link drops to a tenth stays alive and keeps its lease. Its builds end on time, since only references leave it, so it takes its
full share. Then everyone waits for its files: 4.06 times the limit at full size, against 1.62 with six hosts lost. On one machine, with one
of ten hosts at a fortieth, a run took 4.3 times as long as a calm one.

The simulator had no links, so it couldn't show this. It now has hosts (`--slow-links`, `Story::on_hosts`), with a rate each way that pairs
of engines share evenly, and a speed for commands. While no verdict was reached, it gave 50 to 64 s for a calm 14.

## Finding them

| Option | Verdict |
|---|---|
| Time what readers fetch, and blame the holder | Not built. A slow reader, or one that draws on twenty holders, looks the same. And nothing is fetched until the last build has ended |
| Sum what each host sends and receives, and blame the end that was fast less lately | Not built. When a link drops, both ends were fast a moment ago |
| Have the parent fetch a real chunk from each holder | Not built. It can't test a host's way in, and the root's link may be the slow one |
| **The sums only raise doubts. Padding to a witness, a control, and padding again decide** | Chosen. It touches no loan, and takes about 0.7 s on an idle link and 1 to 2 s on a crowded one |

A host is screened with two chunks once it holds four. Padding is at most a sixteenth of the run's data, beyond 64 chunks, apart from
that which sees whether a slow link has mended. Engines on loopback, and runs with `--relay`, measure nothing. A link of over 80 chunks a second is
never slow, since a probe can't tell. So a 1 Gbit/s host among faster ones is left alone.

## What is done, and what each part gains

Simulated seconds for 100 builds and 60 packs on 10 hosts, whose calm runs take 13 to 15. Each row adds to those above. *Late* is a link that drops as the last build starts.

| Change | Slow both ways | Slow only inward | Late |
|---|---|---|---|
| No verdict | 53 to 57 | 26 to 30 | 54 to 64 |
| No items that the link can't keep up with, and unread outputs are made again | 14 to 15 | 23 to 31 | 20 to 35 |
| Running readers move | The same | 15 to 30 | 24 to 46 |
| A slow host is in no line and holds up no other customer, and a crowded link's probe may come to nothing | The same | 14 to 16 | 17 to 21 |
| With a full fleet, so that no engine can be replaced | 14 to 17 | 12 to 15 | 17 to 26 |
| With editions and berths, which came meanwhile, and the host's backlog counted | 13 to 15 | 12 to 15 | 14 to 22 |
| The rate follows the load down, and the holder drops what is abandoned | 13 to 16 | | 14 to 20 |

Real processes with capped links, one run each, on a debug build and a machine with a load of 100 to 200:

| Time ÷ a calm run | Before | Runs now |
|---|---|---|
| 100 builds of 5 MB on 10 hosts, one at a fortieth | 4.3 | 1.10, 1.30, 1.42, and 1.05 against another trial's calm run |
| The same, late | | 1.19, 1.26. Before editions, 2.29 |
| 96 builds of 16 MB on 6 hosts of 4 engines, one at a tenth | | 1.02, 1.11 |
| The same, late | | 1.44. Before editions, 1.64 |

Engine-seconds go with the time, since the pool stays full. In one run of the first row, two packs went to the slow host. The guess was that its way in had
gone unexamined for want of credit, so that exam is now free and is repeated. The table is from before that. After it the first row gave 1.06, 1.43, and 1.06 against
another trial's calm run. Three trials at once, with no calm runs, took 2.0 to 2.3 times the limit, and two packs ran again in each. In the two whose events were read the builds
took 15 s in place of 9, and those packs had gone to the slow host. So the guess wasn't all of it. Starved probes may lower the usual rate until the host is acquitted, which wasn't traced.

**It always ends.** Work is undone only within 60 s of a verdict, for a host's first four verdicts, and an item moves only if it began before the verdict.
A move is no loss, and an abandoned chunk loses no engine, so neither spends `--attempts`.

## Passing over only while that is sooner

The first rule shunned a slow member whenever the pool had a sound one, however busy, and let one item through for each lease. Beside a long or `live` command
that stalled or hung the run. Now an item passes over a slow member only while a sound slot is free, or should be before the link would have carried the item.

- A running item is expected to take as long as its like, and then to be as late again as it is. One that never ends by itself frees nothing.
- An item of a kind that has never finished counts as 1 s of link. It counts as a lease if one of its like has a sound slot, since that is about to tell.
- Once a pool has had to give a host heavy items, nothing more is undone there, since it might only be done there again.

| Simulated seconds, mean of 6 seeds | Calm | Slow both ways | Outward | Inward | Late |
|---|---|---|---|---|---|
| 10 hosts, before | 13.5 | 14.6 | 14.5 | 13.7 | 17.2 |
| After | 13.5 | 14.4 | 14.4 | 13.9 | 17.2 |
| 4 hosts, 40 builds and 24 packs, before | 12.9 | 14.8 | 15.2 | 15.6 | 16.9 |
| After | 12.9 | 14.7 | 15.1 | 15.7 | 16.9 |

Three stories with one sound engine, which a 40 s command holds, took 40 s each. Those with light items now take under 3 s, and the one with heavy items under 10.

Judging each item against each member as it is placed wasn't built. A slot that only some items may take would spoil the pool's totals, and let later items pass earlier ones.

## Wrong guesses

- **A probe can ignore the last one's padding.** What was left of it filled the connection, so each confirmation gave nothing.
- **A reader that has released a chunk has read it.** One that is moved releases it too.
- **A flag that depends on the queue may decide what is asked back into it.** The root then queued and recalled one item for ever, within one turn.
- **A slow reader slows only itself.** It kept its holders' windows full, and packs on sound hosts took 13 s.
- **The parent should fetch what is worth waiting for,** so that the link isn't idle. That gave 3 s in one of four seeds, and nothing in 24
  once berths fetched ahead. It was a call of `bring_home` for each such chunk that had no borrower.

## Slow processors

The longest chain went first, but a slow slot took the only ready item however critical, and "late" was judged without the running items. A model, as the mean of 40 draws of time ÷ floor in a
second run, and in brackets with true speeds:

| Policy | Random graph | Layers | Few items |
|---|---|---|---|
| Before | 1.17 (1.18) | 1.23 (1.19) | 1.30 (1.25) |
| The end is judged with the running items' chains | 1.15 (1.08) | 1.21 (1.09) | 1.27 (1.18) |
| An item may wait for a faster slot | 1.17 (1.12) | 1.19 (1.13) | 1.19 (1.07) |
| **Both, with each waiting item's slot booked** | 1.12 (1.05) | 1.17 (1.06) | 1.14 (1.05) |
| And the slowest slot that will do | 1.17 (1.07) | 1.20 (1.06) | 1.17 (1.02) |
| Or speeds and lengths fitted together, from each item's earlier host | 1.07 (1.06) | 1.13 (1.06) | 1.11 (1.05) |

The last isn't built, since it needs more in the stored past. In the simulator, on 8 hosts that differ by up to 2.5 times, as the mean / third worst of 20 seeds:

| Shape | Second run, before | After | Third run, before | After |
|---|---|---|---|---|
| Random graph | 1.31 / 1.74 | 1.15 / 1.26 | 1.25 / 1.45 | 1.14 / 1.27 |
| Layers | 1.37 / 1.67 | 1.22 / 1.36 | 1.35 / 1.67 | 1.14 / 1.33 |
| One giant item | 1.14 / 1.34 | 1.15 / 1.31 | 1.06 / 1.05 | 1.03 / 1.05 |
| One long chain | 1.19 / 1.37 | 1.09 / 1.19 | 1.16 / 1.35 | 1.05 / 1.16 |
| Few items | 1.30 / 1.56 | 1.15 / 1.22 | 1.25 / 1.43 | 1.03 / 1.07 |

An item waits for a busy slot only once this run's items have borne the estimates out. A first draft queued a waiting item in a lane, asked it back for
the free slot, and so on for ever.

## What stands in the way

- **A second run knows its hosts badly.** A first can't tell a slow host from long items, and the giant item starts before anything is learnt. Only a restart could mend that.
- **A link that drops late** costs the 1 to 2 s of the verdict, and then the longest build that is made again.
- **A program with `once` or `live` has nothing undone,** and neither have linked items or steps outside an `each`. They only have new work kept away.
- **`on engine()`** gets no more than the orchestrator's dislike of that host.
- **A host's trees and images, and commands' own traffic,** aren't metered. A link that they fill may be found slow, until it is examined again.
- **Verdicts aren't remembered,** so each run gives a slow host its first round of builds.
