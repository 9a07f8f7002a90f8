# `0c6d75c1` against 0.4.0

**Question.** What do the changes to recovery, scheduling and sinks cost or gain with no faults, and on uneven work?

**Answer.** `cat`, the median of `command-files`, second runs of uneven work and a loss in `pack-after` are faster beyond the noise.
`command-files` has a slower worst run and takes more CPU, also beyond the noise. `tree`, `relay` and `job-photos-fast` seem to cost more.
The machine was too unsteady to settle the small rows.

## Method

Release builds (`cargo build --release -p offshoot`) of `616db0ab` and `0c6d75c1` took turns, 0.4.0 first, for three rounds, with no warm-up.
They ran as root on 32 virtual cores of an AMD EPYC that ran nothing else, but whose host had other tenants. Both used the `bench` of `0c6d75c1`,
which checks every output. No run failed. A round was:

```sh
bench() { python3 bench --binary "$BINARY" "$@"; }
for row in tree cat relay; do bench $row --runs 2; done
for row in commands-pool commands-chain command-files first-result each-pool job-assets-fast job-photos-fast; do bench $row --runs 3; done
bench skewed-items & sleep 3; bench one-loss-pack-after; wait   # their commands mostly sleep
bench skewed-build
```

A cell gives each round's median, in order, with **the median of those** in bold. *Worst* is the worst single sample of all rounds.

**Noise.** The cores waited for the host for 3.7, 15 and 4.7 s in 0.4.0's rounds, and for 43, 12 and 3.6 s in the new build's. So two of the new build's
rounds were disturbed, and one of 0.4.0's, which counts against the new medians. A plain shell pipe moved 1.29, 0.92 and 1.24 GB/s, and 0.98, 1.21 and 1.27.
*Round 3* compares the only pair in which both were quiet. It is one pair, picked afterwards.

## No faults

| Row | Figure | 0.4.0 | Worst | `0c6d75c1` | Worst | Change | Round 3 |
|---|---|---|---:|---|---:|---:|---:|
| `tree` | GB/s | **0.999**, 0.895, 1.11 | 0.842 | 0.963, **1.12**, 1.27 | 0.937 | +12% | +14% |
| | CPU-s/GB | **15.5**, 16.5, 14.0 | 17.4 | 18.3, **17.1**, 15.8 | 18.9 | +10% | +13% |
| `cat` | GB/s | **0.643**, 0.545, 0.651 | 0.531 | 0.889, **1.05**, 1.06 | 0.805 | +63% | +63% |
| | ÷ a shell's pipe | 0.502, 0.591, **0.530** | 0.468 | 0.903, **0.868**, 0.837 | 0.818 | +64% | +58% |
| `relay` | GB/s | 0.983, 0.761, **0.910** | 0.744 | **0.964**, 0.931, 1.13 | 0.899 | +6% | +24% |
| | CPU-s/GB | 10.2, 12.0, **10.4** | 12.3 | 13.1, **12.7**, 11.1 | 13.2 | +22% | +7% |
| `commands-pool` | A second | **3,293**, 3,218, 3,311 | 2,975 | 2,733, **2,763**, 3,326 | 2,414 | −16% | 0% |
| | CPU-ms each | **3.62**, 3.67, 3.61 | 4.05 | 4.26, **4.25**, 3.54 | 4.72 | +17% | −2% |
| `commands-chain` | ms each | **3.72**, 4.72, 3.59 | 5.11 | 5.04, **4.66**, 3.58 | 5.08 | +25% | 0% |
| `command-files` | Files a second | **12,031**, 10,188, 12,054 | 10,076 | 18,545, **19,870**, 22,919 | 7,545 | +65% | +90% |
| | The same, each round's worst | 10,969, 10,076, **10,897** | | 7,545, **8,458**, 9,568 | | −22% | −12% |
| | CPU-s | **6.23**, 7.35, 6.16 | 9.64 | 9.05, **8.33**, 7.41 | 12.3 | +34% | +20% |
| `first-result` | ms from the request | **10.8**, 14.5, 10.3 | 20.8 | 13.0, **12.0**, 10.9 | 18.7 | +11% | +6% |
| | ms for the whole run | **22.7**, 30.8, 22.0 | 38.9 | 28.6, **26.5**, 23.5 | 39.3 | +17% | +7% |
| `each-pool` | Items a second | **43,733**, 31,962, 44,092 | 29,494 | **34,667**, 32,190, 48,756 | 28,745 | −21% | +11% |
| `job-assets-fast` | s | **0.669**, 0.674, 0.605 | 0.692 | **0.726**, 0.733, 0.623 | 0.786 | +9% | +3% |
| `job-photos-fast` | s | 1.12, 1.34, **1.13** | 1.38 | 1.53, **1.42**, 1.19 | 1.58 | +26% | +5% |

## Uneven work, and a loss

Every round takes the same seeds: ten for `skewed-`, and five for the loss. 0.4.0's second round ran out of time before `skewed-build`, so its bold is the mean of two.

| Row | Figure | 0.4.0 | Worst | `0c6d75c1` | Worst |
|---|---|---|---:|---|---:|
| `skewed-items` | First run ÷ floor | **1.24**, 1.28, 1.23 | 1.66 | **1.24**, 1.24, 1.25 | 1.52 |
| | Second run ÷ floor (target 1.05: met) | 1.19, 1.22, **1.21** | 1.49 | **1.02**, 1.02, 1.01 | 1.02 |
| | Engine-seconds | **199**, 199, 199 | 240 | **199**, 199, 199 | 241 |
| `skewed-build` | First run ÷ floor | 1.54, 1.48: **1.51** | 2.16 | **1.55**, 1.59, 1.45 | 2.25 |
| | Second run ÷ floor (target 1.15: met in two rounds of three) | 1.48, 1.44: **1.46** | 2.15 | **1.13**, 1.13, 1.21 | 2.17 |
| | Engine-seconds | 287, 260: **274** | 393 | 202, **206**, 208 | 333 |
| `one-loss-pack-after` | s unharmed | 9.47, 9.76, **9.62** | 9.76 | **9.69**, 9.84, 9.57 | 9.84 |
| | Time ÷ unharmed (target 1.2: met in two rounds of three) | 1.55, **1.53**, 1.53 | 1.77 | 1.22, **1.17**, 1.16 | 1.23 |
| | s redone (about 4.6 are unavoidable) | 4.64, **4.70**, 4.70 | 48.6 | 4.56, **4.58**, 4.59 | 4.84 |

First runs gain nothing, and nor does the worst seed of `skewed-build`. 0.4.0's median of work redone was near the unavoidable here, and only one round had a seed that
redid much more. [Lineage's entry](lineage-of-items.md#figures) has a median of 46 s before its change, which this doesn't reproduce for 0.4.0.

## What is slower

None of these was traced.

- **Beyond the noise**, in that the rounds' ranges don't overlap: `command-files` takes 34% more CPU (20% in round 3). In every round, one of its three runs was under half as fast as the median,
  and slower than any of 0.4.0's. Which of the three it was wasn't recorded.
- **Likely**, in that every pair is worse and the median is outside 0.4.0's range, though the ranges overlap: the CPU for each GB of `tree` and `relay`, and the time of `job-photos-fast` and `job-assets-fast`.
  Round 3 has the jobs only 5% and 3% slower, and `job-assets-fast` within 0.4.0's range.
- **Unsettled:** `commands-pool` is 16% slower by the median, and outside 0.4.0's range, but equal in round 3. The medians of `commands-chain`, `first-result` and `each-pool` are worse, but inside 0.4.0's range.

`skewed-build-loss`, the other shapes of loss and the other jobs weren't measured.
Later commits were not timed either. `5c6dfa4d` adds a listing and two calls a file to staged trees, so `command-files` may now be slower than here.
