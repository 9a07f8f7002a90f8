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

## What is left

The aim allows 0.25 ms a command, and one thread still makes every fork and reads about ten cgroup files for each. But eight engines, with a guard each, also
take twice as long as `xargs`. So a slot's own round trip of 3 ms, through the engine and the root, must shrink too. That wasn't traced. Nor were these tried:

- `CLONE_VM`, which would spare copying the guard's page tables. The child could then use nothing of the standard library or the C library.
- A process that forks for each slot. Each would count in an engine's memory.
