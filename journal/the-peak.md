# The peak

`bench peak-load` is a minute of runs at 125% of six hosts. Its targets are a median of 1.1 times the floor, and a slowest 1% of 2.

## Where runs waited

On a loaded machine, the median run lost 32 ms to start, 139 for its first engine, 266 for its others, and 59 to end. So it waited for items of longer runs
to end, which end together. The slowest were the long runs of the busiest team.

The floor is unchanged, and strict: it is the run's own work on all the engines that it asks for, with no start and no other run.

## What any scheduler could do

A model of the policies alone, with starts of 40 ms. Each figure is the median over 30 or 48 sets of arrivals, and the slowest 1% moves by about 0.3 between such samples.

| Policy | Median | Slowest 1% | Use, % |
|---|---|---|---|
| Before: the poorest team, then the shorter run | 1.14 | 4.9 | 99 |
| A run's width counts towards its length | 1.13 | 4.7 | 99 |
| And what teams leave of an equal share goes to the shorter run | 1.11 | 3.9 | 99 |
| **And three places stay free for short runs, as they fall free** | 1.08 | 4.4 | 97 |
| The same, with pools giving way to keep them free | 1.07 | 4.2 | 96 |
| The same as the kept one, with the older run first among equals | 1.08 | 4.1 | 97 |
| A team is sure of only half a share | 1.09 | 3.4 | 99 |
| No teams | 1.09 | 3.4 | 99 |
| The run that has lost most of its time first | 2.07 | 4.3 | 99 |
| Knowing every length, with no teams: least work left | 1.09 | 2.8 | 99 |
| The same: the earliest deadline | 1.12 | 2.6 | 99 |

With a host lost, the first has 1.24 and 6.3, and the last 1.16 and 3.9. Counting only the work that must fall within each span of time, no schedule at all has a slowest 1% under 1.4 in
the median set, or 2.1 with the loss.

Age among equals was left out, since two long runs would then not share. Half a share would break what teams are promised.

## Figures

Four sets of arrivals, each given to both builds at the same time, with eight fleets on one machine at a load of about 150 on 32 cores. The builds were optimised, without LTO.

| | 3291e3fe | Now | Now, with no cgroups, at a load of 100 | Target |
|---|---|---|---|---|
| Median | 1.22, 1.30, 1.25, 1.25 | 1.17, 1.19, 1.22, 1.19 | 1.09, 1.09, 1.09, 1.12 | 1.1 |
| Slowest 1% | 2.8, 5.4, 3.3, 3.6 | 2.8, 5.4, 2.8, 3.9 | 2.8, 5.3, 2.6, 3.6 | 2 |
| Use, % | 96, 96, 94, 95 | 94, 93, 92, 94 | 96, 95, 96, 96 | 92 |
| With a host lost: median | 1.31, 1.48, 1.32, 1.35 | 1.28, 1.29, 1.26, 1.23 | 1.13, 1.14, 1.16, 1.13 | 1.15 |
| With a host lost: slowest 1% | 6.1, 6.9, 4.9, 5.3 | 5.4, 7.6, 4.1, 5.5 | 4.6, 7.2, 4.1, 4.6 | 4 |
| The median run's wait for engines, ms | 380 to 570 | 230 to 290 | 150 to 210 | |
| Its time to end, ms | 150 to 190 | 150 to 170 | 30 to 36 | |

So the wait for engines fell by a third to a half. The slowest 1% didn't move, although the model said that it would. The changes were measured one by one only in the model.

Fourteen fleets on an otherwise idle machine gave medians of 1.07 to 1.26 and a slowest 1% of 3.6 to 5.7, and with the loss 1.11 to 1.33 and 3.4 to 7.6. The old build followed there, and took 5 s to end each
run, so that comparison says nothing about scheduling. The likely cause of both slow endings is [the search for abandoned cgroups](bugs/run-end-searches-all-cgroups.md).

## What stands in the way

The minute leaves 15 s of the whole fleet's work undone. One team brings 53% of the work and is owed 25% of the engines, so fair shares put that backlog on its runs. Even with no teams and every length
known, no policy that was tried reached 2. With a loss, each item on that host also waits out a lease of 10 s, against a median floor of 4 s.
