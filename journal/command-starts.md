# Starting small commands faster

**Problem.** With a cgroup for each attempt, one engine ran fewer trivial commands than 0.2.0. The aim was 1.3 times the time of eight `xargs`. A trace
showed the guard's one thread waiting from each fork until its exec, and making a memory cgroup for each attempt.

Commands a second, for 3,000 of `echo N` with the scratch folder on a disk. These are release builds without link-time optimisation, run in turn three
times, as root on 32 idle cores with hybrid cgroups. Each row adds to the one above.

| | One engine, 8 slots | A pool of 8 |
|---|---|---|
| Before | 651, 675, 637 | 1793, 1713, 1622 |
| The guard polls for each exec, with 8 starts in flight | 1176, 1186, 1138 | 1746, 1696, 1506 |
| A memory cgroup whose peak is at most 8 MiB is reused, and a counter takes one read | 1661, 1597, 1541 | 2584, 2069, 2111 |
| An untouched folder goes to the next attempt | 1750, 1782, 1462 | 2586, 2514, 2332 |

Beside those, 0.2.0 gave 1111, 1128 and 1057 on one engine, and 2902, 2859 and 2441 on a pool. Eight `xargs` gave 5302, 5521 and 5111.

So one engine takes 3.0 times as long as `xargs`, where it took 8.1, and a pool is still 12% behind 0.2.0. The last change is the weakest: its ranges overlap
those before it, and in memory it gained nothing (1602, 1593 and 1674 became 1681, 1550 and 1612). The second costs a peak that may be 8 MiB too high.

## No copy of the guard

A profile then showed 42% of the guard's thread in `clone3`, 11% in the page faults that follow a fork, and 14% in opening
files of cgroups and of `/proc`.

| Option | Outcome |
|---|---|
| `CLONE_VM` with no `CLONE_VFORK`, so that nothing waits | Not built: the kernel applies `oom_score_adj`, and a kill for memory, to all who share the memory |
| `vfork` on the guard's own thread | Not built: an exec can hang on a file system, and the guard must keep the lease meanwhile |
| A process that forks for each slot | Not built: each would count in an engine's memory |
| **`vfork` on up to 8 threads that allocate nothing** | Kept. The main thread can still fork, as it does for containers, for its first command, and off x86-64 |

CPU-ms for each of 2,000 `echo`s on one engine's 8 slots, with one change switched off at a time. These are release builds, in
turn, on a machine with three times as much work as cores, so only the larger differences mean anything.

| | The guard's main thread | All processes |
|---|---|---|
| With all three | 0.28, 0.32, 0.37 | 3.0, 3.5, 3.9 |
| Without `vfork` | 0.70, 0.76, 0.79 | 4.3, 4.6, 4.9 |
| Without keeping those files open | 0.48, 0.55, 0.44 | 3.5, 4.0, 3.3 |
| With 16 spare folders, not 64, and the look at the disk before the start, not beside it | 0.30, 0.36, 0.29 | 3.4, 4.0, 3.2 |
| With none | 0.86, 0.99, 0.90 | 4.5, 5.1, 5.0 |

System calls for one command, from `strace -f` on a pool of one, beside a count of what the promises need:

| Where | Now | Floor | The floor is |
|---|---|---|---|
| The child, before its exec | 28 | 20 | Three groups of version 1, the score, three streams, the folder, signals, a session, the tag, the tripwire |
| The guard | 61 | 25 | Three messages, the clone, the tripwire, reaping, orphans, two refusals, two figures, and their waits |
| The engine | 103 | 40 | Two pipes, a look at four folders and at the disk, and messages to the guard and the root |
| The root | 42 | 10 | Three messages in, one out, and the output |

Most of the rest is threads waking one another. `setsid` is a fifth of the child's time, since it makes a scheduler group.

## The root

| Change | Gain by itself |
|---|---|
| No search for a cut unless one could be committed | In a chain of 200 commands, the root's CPU-ms each went from 4.05, 2.85 and 4.0 to 2.8, 2.3 and 2.2, on the busy machine |
| Events and notes gather for 20 ms, and the log's thread doesn't hear of silent commands | On a pool, from 0.205 and 0.218 to 0.201 and 0.204, on idle cores. The profile had promised a tenth |

Journal commits were already grouped. What is left is flat: no function has more than a tenth, and the allocator has the most.

## What is left

- The root takes 0.20 ms for a command on a pool, where the aim is 0.1. It wakes for three messages from each.
- `each-pool`, which runs no command, has 0.80 of 0.2.0's rate: 28,152 against 35,325. The root is its limit. What events say
  that a step waits for is about 4% of its samples. The rest was [traced later](root-cpu.md).

## A leak that the threads brought

The guard marked each pipe close-on-exec just after it had received it. That was safe with one thread. With spawners, a command
born in between kept a sibling's pipes, so that sibling's input never ended. It showed as two tests of the HLS example that hung
on a busy machine, and didn't in some 80 more runs. The spool and the size of pipes were wrong guesses. Pipes now arrive marked.

## Where a slot's time goes

Commit 485f94c8 ran 3,000 of `echo N` on 32 idle cores, with the scratch folder on a disk. The parts are means from the scheduler's tracepoints in one more run.

| | Three runs, ms | Fork to exec, ms | Exec to exit | Until the slot's next fork |
|---|---|---|---|---|
| Eight `xargs` | 545, 518, 524 | 0.16 | 1.00 | 0.35 |
| One engine's 8 slots | 978, 979, 1025 | 0.32 | 1.12 | 1.19 |
| A pool of 8 | 845, 852, 861 | 0.33 | 1.06 | 0.94 |

So 8 slots take 1.87 times as long. For 1.3, the last column would have to be 0.5 ms. It is work that all slots share, since 16 slots are only 5% faster
(912, 974, 934). For each command, the engine's two threads take 0.50 CPU-ms, the guard's main thread 0.20, and the root of the pool 0.36. The engine's profile
is flat: outside the core, the largest part is passing folders on, with 7%.

| Tried on the 8 slots, and dropped | ms |
|---|---|
| Work on folders stays on the runtime's threads | 1004, 1033, 996 |
| Four runtime threads | 1042, 1061, 1025 |
| A process group in place of a session | 987, 971, 1006 |
| All three | 998, 976, 1015 |
