# The peak

`bench peak-load` is a minute of runs at 125% of six hosts. Its targets are a median of 1.1 times the floor, and a slowest 1% of 2.

## Where runs waited

On a loaded machine, the median run lost 32 ms to start, 139 for its first engine, 266 for its others, and 59 to end. So it waited for items of longer runs
to end, which end together. The slowest were the long runs of the busiest team.

The floor is fair, and generous to nobody: it is the run's own work on all the engines that it asks for, with no start and no other run.

## What any scheduler could do

A model of the policies alone, with starts of 40 ms. Each figure is the median over 30 or 48 sets of arrivals, and the slowest 1% moves by about 0.2 between such samples.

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

Still to be measured on a quiet machine.

## What stands in the way

The minute leaves 15 s of the whole fleet's work undone. One team brings 53% of the work and is owed 25% of the engines, so fair shares put that backlog on its runs. Even with no teams and every length
known, no policy that was tried reached 2. With a loss, each item on that host also waits out a lease of 10 s, against a median floor of 4 s.
