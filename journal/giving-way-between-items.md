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
  A run that holds nothing can't be part of a deadlock, so it now waits for those.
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

The urgent job takes 11.6 s, against 8.3 s alone, and no command starts twice.
