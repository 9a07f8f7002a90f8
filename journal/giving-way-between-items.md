# Engines change hands between items

## The problem

A pool kept its engines until its last item, so the order of the orchestrator's queue decided little. A waiting run got an engine after 30 s,
by having work killed, and then only up to an equal share, whatever its priority. An urgent job of 8 s took 47 s beside bulk items of 2 s.

The floor for that job, on 8 engines of which the bulk run keeps one, is five rounds of 2 s and the rest of one bulk item: 10 to 12 s.

## The design

1. A run *offers* each engine that a pool has beside its first.
2. The scheduler plays through the hand-overs that its order calls for: by team, priority, length and engines held. It asks for an engine
   only if the waiter would still go before the holder afterwards, so none comes straight back.
3. It says "of these engines, keep so many". That can be repeated, replaced or withdrawn, and engines that go meanwhile can't make it
   overshoot, as they would with "give so many".
4. The pool queues nothing more on those engines, and lets go of the first that have a free slot.

A run's length is its engine time so far, in steps of four from 16 s. Past about an hour all are alike.

Three other things stood in the way:

- A run kept only four requests in the queue, so items that end together would have handed over four engines a round. It is now 32.
- A run's first engine went before all other requests, so a backlog of small runs kept an urgent pool, or another team's, to one engine.
  A run that holds nothing can't be part of a deadlock, so it now waits for a higher priority, and for a team with under half as many engines.
- A lower priority that never takes an engine would fail at its deadline, where it used to finish. The orchestrator now excuses that wait.

## Options that were thought through and not built

| Option | Why not |
|---|---|
| Choose the engines beforehand | One long item would hold the waiter up while short ones ended beside it. |
| Ask any run that holds many engines | A pipeline of steps can give none, and would be asked in place of a pool that can. |
| Order runs by age | A run that had only waited would count as long. |
| The least engine time, with no steps | Two long runs would pass engines to and fro for ever. |

## Tried and undone

At first no work was killed except for a run's first engine. That ended the fair share between runs with a fresh engine for each long item,
which two tests pin, so those keep their 30 s. Only pools are spared: their items are cut short for a first engine alone, after 2 minutes.

## Figures

The urgent job takes 11.5 and 11.6 s in two runs, against 8.3 to 8.6 s alone.

`python3 bench peak`, on three sets of arrivals, each given to both builds. The machine had a load of about 140 on 32 cores. The new build
was a development build and the old an optimised one, which both count against hand-overs, since each starts an engine.

| | Before | After | Target |
|---|---|---|---|
| Median time ÷ floor | 2.30, 1.78, 1.78 | 1.64, 1.34, 1.42 | 1.1 |
| Slowest 1% | 7.3, 5.7, 5.1 | 6.6, 3.5, 5.6 | 2 |
| The fleet's use, % | 98, 99, 98 | 93, 93, 93 | 92 |
| With a host lost: median | 1.89, 2.00, 1.81 | 1.55, 1.38, 1.74 | 1.15 |
| With a host lost: slowest 1% | 6.4, 8.1, 5.3 | 6.5, 5.9, 6.6 | 4 |

At first a run's first engine waited for any poorer team. On one set of arrivals that doubled the slowest 1%, from 5.4 to 10.5. A small
model of the policies alone, with no noise, then gave this over 100 sets:

| Policy | Median | Slowest 1% | The same in the worst set | Mean |
|---|---|---|---|---|
| No giving way | 1.49 | 4.9 | 8.3 | 1.94 |
| Giving way, with no lengths; a first engine waits for any poorer team | 1.19 | 4.3 | 13.0 | 1.60 |
| With lengths | 1.18 | 4.3 | 12.5 | 1.54 |
| With lengths from 64 s | 1.19 | 4.2 | 12.6 | 1.57 |
| With lengths; a first engine waits for no team | 1.18 | 4.3 | 8.1 | 1.50 |
| **With lengths; it waits for a team with under half** | 1.18 | 4.2 | 8.1 | 1.50 |

So giving way is nearly all of the gain, and lengths add little on this load. No policy came near a slowest 1% of 2. A minute at 125% leaves
15 s of the whole fleet's work undone, and equal shares put that on the busiest team, whose runs of 8 engines are the slowest.
Shares in proportion to a pool's size were worse at the median (1.32 against 1.18, over 16 sets).
