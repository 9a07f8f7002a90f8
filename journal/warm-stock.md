# Warm engines

## The problem

With starts of 0.5 to 20 s, a run of three engines waits for the slowest of three: 16 s at the median. Extras shorten
that a little, at the run's own cost. Only an engine that was started before the run can remove it.

## How an engine changes hands

An engine's ticket holds its run's keys, and in a pod that ticket is a file that every command can read. So an engine
that was started for one run can never be given to another, even unused.

| Option | Verdict |
|---|---|
| Keep machines, and start a process in each | Each back end would need its own way in: a pod has none without more rights. |
| Give a ticket, and let the engine ask the orchestrator whether it has been passed on | The first run's keys stay on the machine. |
| Start every engine blank | Fleets whose engines can't reach the orchestrator would stop working. |
| **Start blank once a kind is slow, and a blank one has been heard from** | Chosen. It is the same on every back end. |

Blank engines are bound late, so a cancelled extra is simply one more in the stock. They go to the run that is owed the
fewest, or one run of 80 would make every small run behind it wait.

A blank engine keeps the name that it was started under, and a restarted orchestrator stops what no run claims. So the
run is told that name and confirms it before the engine gets its keys. That costs one round trip.

## How many

A fixed number would need tuning for each load and kind. Instead engines in use earn credit at `--warm`, idle ones spend
it, and the stock is the credit divided by a horizon of 30 starts. It can't overspend, and has no threshold to tune.

`cargo test -p offshoot-orchestrator --test model stock::trade_offs -- --ignored --nocapture` runs the real scheduler and
brokers on a simulated clock: 3,000 runs, 90% with 3 engines, 9% with 12 and 1% with 80, from a cold start. It counts
every machine from its request, cancelled ones too.

| Runs a day | `--warm` | Median wait | Slowest 1% | Median with 80 | Engine time | With a 60 s minimum |
|---|---|---|---|---|---|---|
| 5,000 | 0 | 13.0 s | 19.2 s | 15.6 s | 1 | 1 |
| | 0.1 | 0.01 s | 14.1 s | 14.6 s | 1.08 | 1.01 |
| | **0.15** | **0.01 s** | **13.0 s** | **14.2 s** | **1.12** | **1.05** |
| | 0.2 | 0.01 s | 11.4 s | 13.9 s | 1.16 | 1.09 |
| 50,000 | 0 | 12.9 s | 19.4 s | 15.6 s | 1 | 1 |
| | 0.1 | 0.01 s | 7.9 s | 8.9 s | 1.06 | 0.99 |
| | **0.15** | **0.01 s** | **4.1 s** | **4.1 s** | **1.10** | **1.03** |
| | 0.2 | 0.01 s | 1.0 s | 0.0 s | 1.15 | 1.07 |

The stock costs less than its share, since runs then idle less and ask for fewer extras.

On real processes (`python3 bench stock`) the figures are in [the benchmarks](earlier-figures.md). They leave out the
first ten minutes, in which the stock is earned, and the table above doesn't. Speeding a load up 30 times was a poor
choice for its median: the 20 ms in which a root connects and gets an engine count as 0.6 s. A stock of 7 does nothing
for a run of 80, so at 5,000 runs a day the slowest 1% still wait for a start.
