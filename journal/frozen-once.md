# Frozen `once` commands

## The problem

A healthy, protected `once` command was often killed half-way after a fault above it. On real processes, with each fault held back until
every running `once` command was protected, 23 of 60 random programs lost one. The faults were a killed, paused or cut-off root, and a
killed or paused parent.

## Why the simulator missed it

- `check::ending` excuses the loss of a `once` command after any destructive fault, since random faults often strike before it is
  protected. So a needless loss looked like a needed one.
- The stories had one such command at a time, mostly on an engine of its own.
- No story struck between a claim or a spend and its answer.

`stories/frozen_once.rs` now draws programs with deployments on pools, beside replays, earlier stages, readers and long rivals. It strikes only
when all are protected, up to twice in a row, and excuses nothing. On the old code its first form failed in 65 of the 182 programs that compiled.

## The rules

| Rule | Where |
|---|---|
| An item with a frozen `once` or `live` command takes no other engine. Its runner is asked for even at the pool's size, and again if it is let go | `placement/waking.rs` |
| It takes its slot back, and so does a step that must give its input again | `placement/displacing.rs` |
| No new `once` command starts while one is frozen, also under the same root | `coordinator/once.rs` |
| A want for a runner that is still on the roster waits for it | `coordinator/dormancy.rs` |
| An attempt keeps its token when it thaws. A root that gets no engine leaves the tokens that it inherited | The same |
| A claim is given back if its answer was never sent, or its engine says that it let nothing start | `coordinator/once/refunds.rs` |
| A `once` or `live` command's failure is kept as a success is | `recorder/tape.rs` |
| The orchestrator takes no place from a dormant command that may not start again | `scheduler/dormancy.rs` |

## What each step gained

| After | Generator: failed seeds | Real processes: runs that lost one |
|---|---|---|
| Nothing | 65 of 182, a few by a hang that the test itself caused | 23 of 60 |
| Asking for the runner at any size, and displacing | 10 of 300 | |
| Holding new claims and early wants | 3 of 300 | |
| Slots for feeders | 0 of 2,000 | 7 of 71, all with few places |
| Second faults and pooled parents were added to the generator | 1 of 1,500 | |
| Keeping tokens and places, and a silent runner's tokens | 0 of 1,500 | 7 of 125, and 2 of 179 with no limit on places |

Only the first of those was planned. The generator found the second and third, and real processes showed that the orchestrator gave a
frozen command's place to its own run.

Five of those seven had [no place but the frozen commands'](bugs/frozen-once-fills-every-place.md). In one, the root died with a claim for a command that had yet
to start. The other, and the last two, are [untraced](bugs/once-lost-just-after-start.md). The machine had a load of 90 to 160 on 32 cores.

## Options that were dropped, on paper

| Option | Why not |
|---|---|
| Reserve a frozen item's slot from the start | A pool doesn't know its later users, and a replay that comes first may need that slot |
| Let the frozen item run beyond `size` | A pool of one is used as a lock. Only a feeder shares a slot, and only that of a command which is still frozen |
| Place no new `once` item while one is frozen | Replays look the same, and the frozen item may wait behind them for `width` |
| A put-off claimant gives its slot back by itself | A grant may be on its way. The root's freeze, as for a move, has no such race |
| Journal the next token in the commit that spends the last | The tape and every owner would have to honour two tokens until the answer came. Nothing needs a thaw to spend one: the commit alone fences an old root |

## Limits

- A frozen command that needs more engines than the run can get, or a feeder whose pool is full of running `once` commands, still waits
  out its two minutes.
- A root that dies between saving a claim and answering it leaves a claim that its successor must believe.
- A displaced step starts again.
