# Brief commands, and chains of them

## The problem

2,000 `echo`s on a pool took 0.61 of Ray's time, and 100 dependent `expr`s 0.99. The aims are 0.45 and 0.5. 0.4.0 had once measured 0.56 and 0.87.

**That was no regression.** In one sitting, with one way of building, 0.4.0 and `3291e3fe` take the same time: see the table. The earlier figures were of
another sitting, with link-time optimisation. Those two causes weren't told apart.

## The roofline

| ms | 2,000 on 8 slots | A chain of 100 |
|---|---:|---:|
| Shell loops, with no folder, cgroup or session | 335 | 124 |
| A run of 8 commands: its root, engines, guards and syncs | 55 | 55 |
| **The floor** | **390** | **179** |
| The aim | 522 | 238 |
| Now | 650 | 408 |

So the aims leave 0.5 and 0.6 ms a command for all that Offshoot does.

## What was built

- **A brief command is reported once.** If a program ended within 10 ms and printed at most 4 KiB the last time, the guard holds the report of its start back until
  its end. The attempt's own task then reads both pipes, which are never watched. A wrong guess delays output by 10 ms, and isn't repeated.
- **Its process is made ahead.** When a brief attempt leaves its cgroup, a child is born there, takes its session and its tripwire, and waits for up to 50 ms just
  short of its exec. A start is then one message with two descriptors. The child borrows the guard's memory, so this doesn't cost what forking ahead did.
- **A chain goes together.** The compiler puts four or more dependent `let`s on a named pool in one hand-off, which the program could have written itself. So recovery
  has no new rule. A loss in the fifth of six links ran only that one again, with links of 0 and of 1.5 s.
- Attempts share the last look at the disk, and a pool's users look for unending ones only if the program has any. Neither was timed alone.

The guard's thread doesn't own a command, as was planned. It must keep the lease, and its checks of leftovers and limits need all commands in one place.

## Figures

Release builds without link-time optimisation, on 32 idle virtual cores, with four hosts on links of 10 Gbit/s. Each cell is the median and range, in ms, of
two sittings of three runs in turn. Every answer was checked.

| | 2,000 commands | ÷ Ray | 100 dependent | ÷ Ray |
|---|---|---:|---|---:|
| Ray 2.61, warm | 1,161 (1,096 to 1,172) | | 475 (450 to 509) | |
| 0.4.0 | 696 (668 to 745) | 0.60 | 475 (464 to 494) | 1.00 |
| `3291e3fe` | 706 (668 to 716) | 0.61 | 472 (461 to 499) | 0.99 |
| **Now** | **650 (631 to 665)** | **0.56** | **408 (381 to 423)** | **0.86** |
| With no process made ahead | 726 (713 to 743) | | 433 (415 to 457) | |
| And two reports | 694 (660 to 710) | | 442 (394 to 468) | |
| With no chains | | | 434 (392 to 467) | |
| With one runtime thread, not kept | 623 (614 to 641) | | 394 (358 to 404) | |

**Both aims are missed.** One report gains nothing by itself, and on a pool it loses. It is kept for the sake of the process that is made ahead, which needs the same guess.
The latter with two reports wasn't timed. One runtime thread would serve all of an engine's busy pipes and links too.

A chain gains little beside its owner. With a proxy that adds 20 ms to each round trip, on a busy machine, it took 1.09, 1.49 and 1.10 s, against 5.56, 5.19 and 5.27.
It costs a slot that no more urgent step can take between two links, and a stored run of 0.4.0 that has one can't be resumed.

| For each command, before and now | System calls | Sleeps |
|---|---|---|
| On a pool: the root | 22, 19 | 3.4, 2.9 |
| The engine and its guard | 160, 149 | 17.5, 15.3 |
| In a chain: the root | 43, 28 | 9.8, 5.2 |
| The engine and its guard | 184, 153 | 21.0, 13.0 |

These are whole runs' counts from tracepoints, so a chain's include its start. Tracing slows a fork, and only half of the pool's commands found a process waiting.

## What stands in the way

The wrong guess was that wake-ups and the root are most of a step. With the root off its path, a chain still has 2.5 ms from one exit to the next exec under tracing, where it had 3.2.
In two traced steps, the exit and the guard's verdict took 0.6 and 1.0 ms, the engine 0.9 and 0.8 until it sent the next start, and that start 0.5 and 0.6.
The profile of the engine is flat. Each thread wakes on whichever core is idle, so cold caches are the likely cause, but the machine has no counters to show that.
A folder's check for reuse is 30 of the calls, though on another thread.
