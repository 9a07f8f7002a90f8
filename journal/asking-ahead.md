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
| Ask ahead, 2 spares | 34.0 s | 35.0 s | 2,363 | 5,040 |
| 10% extra, 2 spares | 32.1 s | 35.0 s | 2,419 | 5,640 |
| 25% extra, no spares | 30.8 s | 34.5 s | 2,404 | 6,240 |
| **25% extra, 2 spares** | **30.3 s** | **34.5 s** | **2,513** | **6,540** |
| 25% extra, 6 spares | 29.9 s | 34.5 s | 2,653 | 6,900 |
| 50% extra, 2 spares | 28.1 s | 33.0 s | 2,621 | 8,040 |
| 100% extra, 2 spares | 25.4 s | 30.7 s | 2,754 | 10,800 |

Four nested engines take 55.5 s level by level, 31.6 s asking ahead, and 27.0 s with the default, for 163, 127 and 130
engine-seconds. With the minimum charge those are 240, 240 and 360.

The next table kills an engine at the worst moment, as soon as all 80 are at work, and times until 80 are again.

| Policy | A leaf: median, slowest | Level 2, with 18 below it |
|---|---|---|
| Level by level | 11.2 s, 20.0 s | 44.4 s, 57.3 s |
| Ask ahead | 11.2 s, 20.0 s | 19.3 s, 20.0 s |
| 25% extra, no spares | 10.8 s, 19.8 s | 15.8 s, 19.8 s |
| 25% extra, 1 spare | 0.0 s, 1.9 s | 13.4 s, 20.0 s |
| **25% extra, 2 spares** | **0.0 s, 1.7 s** | **12.0 s, 19.9 s** |

## What was chosen, and why

Asking ahead is nearly all of the gain, and is free: idle parents cost more than idle leaves did.

The default is 25% extra and 2 spares, at 1.12 times the engine time of neither. Billed by the second, extras are so
cheap that 50% would also fit (1.16). But with a minimum charge each costs as much as a working engine, and the default
is then already 1.36 times. Spares alone are 1.05 times, which is why the manual suggests `--extra 0` there. One spare
does as well as two for one death. The second covers another death within the next start.

Extras and spares begin only when most starts have passed 1 s. A run on quick engines then uses exactly what it needs,
and extras lose that one second.

## What was wrong at first

- **A plain share of each kind.** The two top kinds have 4 engines each and got one extra, and the whole tree waited
  for them. Counting each batch as up to 4 larger took the median from 31.3 s to 30.3 s, and engine time *fell* from
  2,537 to 2,513, because 72 engines idled less. With the minimum charge it rose from 6,300 to 6,540.
- **Forgetting the forecast during long starts.** Foreseen engines are let go after 10 s plus the slowest start seen.
  Starts past half the deadline weren't counted as seen, so with delays of 280 s the lower level was released just
  before it arrived. The model's test of long delays caught it.

## Not done

The forecast is a peak. An `each` that takes a fresh engine for each of 1,000 items at a width of 32 is asked ahead
only for the first 32, and after that only its extras and spares hide the wait. A pool avoids that.
