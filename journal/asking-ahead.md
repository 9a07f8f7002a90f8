# Asking ahead, extras and spares

## The problem

With starts of 0.5 to 20 s, a tree of four levels that asks level by level waits longer than it works. The aims were to
pay the wait once, to replace a leaf within 2 s, and to spend at most a fifth more engine time on that.

## How it was measured

`cargo test -p offshoot-orchestrator --test model trade_offs -- --ignored --nocapture` runs the real broker and scheduler
on a simulated clock, around modelled runs: 200 seeds, `--delay 0.5..20 --refuse 0.1`, 15 s of work. No data moves in it,
and its forecast is exact. The tree has the 80 engines of `tree.flow`, whose lower levels share work through pools.

| Policy | Median | Slowest | Engine-seconds | With a 60 s minimum charge |
|---|---|---|---|---|
| Level by level | 66.4 s | 77.2 s | 2,528 | 4,807 |
| Ask ahead | 34.4 s | 35.0 s | 2,253 | 4,800 |
| Ask ahead, 2 spares | 33.1 s | 34.9 s | 2,370 | 5,160 |
| 10% extra, 2 spares | 30.6 s | 32.8 s | 2,481 | 6,360 |
| 25% extra, no spares | 28.9 s | 32.1 s | 2,444 | 7,920 |
| **25% extra, 2 spares** | **28.4 s** | **30.9 s** | **2,618** | **8,280** |
| 25% extra, 6 spares | 27.8 s | 30.7 s | 2,740 | 8,820 |
| 50% extra, 2 spares | 26.2 s | 28.2 s | 2,753 | 11,640 |
| 100% extra, 2 spares | 23.6 s | 26.1 s | 2,927 | 17,880 |

Four nested engines take 55.5 s level by level, 31.6 s asking ahead, and 27.0 s with the default, for 163, 127 and 130
engine-seconds. With the minimum charge those are 240, 240 and 360.

The next table kills an engine at the worst moment, as soon as all 80 are at work, and times until 80 are again.

| Policy | A leaf: median, slowest | Level 2, with 18 below it |
|---|---|---|
| Level by level | 11.2 s, 20.0 s | 44.4 s, 57.3 s |
| Ask ahead | 11.2 s, 20.0 s | 19.3 s, 20.0 s |
| 25% extra, no spares | 10.4 s, 20.0 s | 14.8 s, 18.6 s |
| 25% extra, 1 spare | 0.2 s, 1.3 s | 6.5 s, 17.0 s |
| **25% extra, 2 spares** | **0.2 s, 1.6 s** | **4.4 s, 14.4 s** |

## What was chosen, and why

Asking ahead is nearly all of the gain, and is free: idle parents cost more than idle leaves did.

The default is 25% extra and 2 spares, at 1.16 times the engine time of neither, and 50% would pass the limit of 1.2.
With a minimum charge each extra costs as much as a working engine, and the default is then 1.7 times. Spares alone are
1.08 times, which is why the manual suggests `--extra 0` there. One spare does as well as two for one death. The second
covers another death within the next start.

Extras and spares begin only when most starts have passed 1 s. A run on quick engines then uses exactly what it needs,
and extras lose that one second.

## What was wrong at first

- **A plain share of each kind.** The two top kinds have 4 engines each and got one extra, and the whole tree waited
  for them. Counting each batch as up to 4 larger took the median from 31.3 s to 30.3 s, and engine time *fell* from
  2,537 to 2,513, because 72 engines idled less. With the minimum charge it rose from 6,300 to 6,540.
- **Still too few for the top.** On real processes, the fourth stream of `tree.flow` often began after 15 to 18 s, with
  most of its 18 lower engines long since idle. The model hid much of this, since its work takes 15 s however many
  engines share a machine. Now each kind counts as the run's largest, up to 12 times its own size, so the top kinds get
  13 extras instead of 2. With 8 GiB on 12 cores, two seeds went from 18.7 and 24.6 s to 16.7 and 15.6 s.

  | Up to this many times | Median | Slowest | Engine-seconds | With the minimum charge | Level 2 dies, median |
  |---|---|---|---|---|---|
  | 1 | 30.3 s | 34.5 s | 2,513 | 6,540 | 12.0 s |
  | 4 | 29.1 s | 33.6 s | 2,527 | 7,200 | 8.8 s |
  | **12** | **28.5 s** | **31.3 s** | **2,548** | **8,160** | **6.2 s** |
- **No spares for the top.** One spare for every 8 engines of a kind left those kinds none, though losing one of them
  stops 18 others. With three random deaths in each of 12 real runs, the median was 16 s, and the two slowest took 38 and
  44 s, each after a death at level 2. Now every kind of a large run has a spare, for 3% more engine time. A level-2
  death at 70% then gave 17.3 s where it had given 34.9, and on a seed with a quick replacement 14.9 against 14.5.
- **Forgetting the forecast during long starts.** Foreseen engines are let go after 10 s plus the slowest start seen.
  Starts past half the deadline weren't counted as seen, so with delays of 280 s the lower level was released just
  before it arrived. The model's test of long delays caught it.

## Not done

Extras for pools' optional engines cost about 4% of the engine time and buy little. The forecast doesn't say which those
are.

The forecast is a peak. An `each` that takes a fresh engine for each of 1,000 items at a width of 32 is asked ahead
only for the first 32, and after that only its extras and spares hide the wait. A pool avoids that.
