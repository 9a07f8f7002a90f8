# `16bde652` against 0.4.0

These are the rounds behind [the benchmarks](../docs/benchmarks.md). Later commits were not timed.

## Method

Release builds (`cargo build --release -p offshoot`) of `616db0ab` and `16bde652` took turns, 0.4.0 first, for three rounds, with no warm-up. They ran as
root on 32 virtual cores of an AMD EPYC that ran nothing else, but whose host had other tenants. Both used the `bench` of `16bde652`. Each row had
namespaces of its own for its network and processes. A round was:

```sh
rows() { runs=$1; shift; for row; do python3 bench --binary "$BINARY" $row --runs $runs; done; }
rows 1 cat tree relay
rows 3 command-files commands-pool commands-chain first-result
rows 1 peak-load & rows 1 peak-loss & rows 1 skewed-{build,items,build-loss} &    # all five lanes are stopped after 150 s
rows 1 one-loss-{barrier,tree,shards,shuffle,pack-after,pack} &
rows 1 churn-{barrier,tree,shards,shuffle,pack-after,pack} & wait
rows 1 job-{assets,build,logs,release}-fast
```

**Noise.** The cores waited for the host for 7, 40 and 4 s in 0.4.0's rounds, and for 38, 275 and 9 s in the new build's, which counts against the new one.
With five lanes at once, a job with no fault took 9.0 to 11.2 s, so a ratio of the losses can be off by a tenth either way.

**Gaps.** The limit of 150 s cut off 0.4.0's `churn-pack` twice, and `skewed-build-loss` in five of six rounds. The sixth failed with "the fault came too late to cost
an engine", which is the row's own check of its kill. That row then ran alone on another such machine, for the new build only, and one of three rounds failed in the same way. So its figure is the
mean of two rounds. `job-video-fast` ran there too, in turn, since the first machine had no ffmpeg.

## Rounds

A cell has the three rounds in order. Each is that round's median, with its worst after a slash if that differs.

| Row | Figure | 0.4.0 | `16bde652` |
|---|---|---|---|
| `cat` | GB/s | 0.507, 0.576, 0.638 | 1.2, 0.365, 1.12 |
| | ÷ a shell's pipe | 0.387, 0.525, 0.468 | 1.01, 0.35, 1.02 |
| `tree` | GB/s | 0.9, 0.938, 1.1 | 1.29, 0.907, 1.26 |
| | CPU-s/GB | 17.3, 15.1, 14.1 | 14.8, 15.8, 15.3 |
| `relay` | GB/s | 0.941, 0.903, 0.947 | 1.21, 1.29, 1.18 |
| | CPU-s/GB | 10.6, 11.3, 10.5 | 11.9, 11.1, 11.9 |
| `command-files` | A second | 12057/11309, 11491/10281, 12629/11813 | 21958/19346, 17080/15706, 22425/20059 |
| | CPU-s | 6.19/8.61, 6.48/9.66, 5.83/8.19 | 8.13/10.7, 9.53/12, 7.95/10.4 |
| `commands-pool` | A second | 3279/3255, 3082/3039, 3348/3347 | 3375/3334, 1887/1883, 3527/3523 |
| | CPU-ms each | 3.59/3.62, 3.9/3.94, 3.56/3.57 | 3.73/3.76, 5.72/5.85, 3.62 |
| `commands-chain` | ms each | 3.52/3.63, 4.46/4.67, 3.46/3.61 | 5.07/5.1, 5.52/6.28, 4.62/5.26 |
| | CPU-ms each | 4.44/4.6, 5.61/5.98, 4.39/4.53 | 6.17/6.24, 6.88/8.05, 5.73/6.36 |
| `first-result` | ms | 10.9/13.1, 11.9/15.3, 10.4/13.5 | 13.4/16.4, 14.3/18.4, 13/18.4 |
| | ms, whole run | 22.9/28, 25.7/31.3, 22.2/26.8 | 28.3/35, 30.1/35.2, 26.5/32.7 |
| `job-assets-fast` | s; ÷ floor; engine-s | 0.627, 0.611, 0.671; 2.45, 2.39, 2.62; 4.48, 4.6, 4.35 | 0.642, 0.804, 0.615; 2.51, 3.09, 2.4; 4.79, 6.93, 4.55 |
| `job-build-fast` | | 1.41, 1.52, 1.78; 1.43, 1.33, 1.31; 12.3, 13.4, 15.6 | 1.61, 1.84, 1.26; 1.53, 1.36, 1.41; 13.8, 15.7, 10.8 |
| `job-logs-fast` | | 0.909, 1.01, 0.88; 1.3, 1.46, 1.31; 3.37, 3.56, 3.19 | 1, 1.08, 0.961; 1.25, 1.29, 1.25; 3.8, 4.03, 3.51 |
| `job-release-fast` | | 3.06, 4.93, 3.46; 1.07, 1.59, 1.17; 13.4, 21.8, 16.2 | 3.68, 3.26, 3.55; 1.14, 1.04, 1.13; 16.4, 15.2, 18.3 |
| `job-video-fast` | | 1.9, 1.79, 2.06; 1.08, 0.945, 1.12; 11.9, 11.4, 13.1 | 1.77, 2.18, 2.03; 0.964, 1.22, 1.08; 11.5, 13.7, 13.1 |
| `peak-load` | Median; slowest 1%; % in use | 1.32, 1.4, 1.69; 4.31, 4.31, 5.74; 99.1, 99.2, 99.2 | 1.08, 1.12, 1.09; 2.43, 2.83, 3.49; 95.6, 95.7, 95.6 |
| `peak-loss` | | 2.11, 1.72, 2.46; 8.11, 8.12, 7.84; 99.3, 93.9, 99 | 1.12, 1.39, 1.12; 4.31, 8.04, 5.44; 94, 98.1, 93.6 |
| `skewed-items` | First run | 1.25/1.47, 1.26/1.46, 1.24/1.51 | 1.25/1.52, 1.26/1.53, 1.26/1.52 |
| | Second | 1.22/1.49, 1.22/1.56, 1.23/1.5 | 1.02, 1.02/1.03, 1.01/1.03 |
| | Engine-s | 200/240, 199/240, 199/240 | 199/240, 200/241, 200/240 |
| `skewed-build` | First run | 1.42/1.77, 1.63/2.02, 1.71/2.35 | 1.58/2.35, 1.58/2.22, 1.54/2.24 |
| | Second | 1.52/2.25, 1.57/1.86, 1.56/1.97 | 1.12/2.09, 1.14/2.13, 1.17/1.7 |
| | Engine-s | 261/358, 241/362, 273/369 | 211/380, 217/361, 216/305 |
| `skewed-build-loss` | First run; second; engine-s | | 1.68/2.12, 1.47/2.36; 1.16/1.81, 1.12/1.72; 223/246, 223/274 |

For the losses, time ÷ the time with no fault comes first, and then the seconds redone.

| Row | 0.4.0 | `16bde652` |
|---|---|---|
| `one-loss-pack` | 1.08, 1.08, 1.01; 0.651/0.783, 0.74/0.889, 0.648/0.725 | 1.01, 1.09, 1.08; 0.597/0.773, 0.664/0.8, 0.675/0.764 |
| `one-loss-pack-after` | 1.5/1.68, 1.59/1.62, 1.53/1.55; 4.52/48.6, 4.73/4.82, 4.57/4.79 | 1.13, 1.13, 1.18/1.19; 4.64/4.77, 4.58/4.81, 4.64/4.73 |
| `one-loss-barrier` | 1.04/1.21, 1.03/1.31, 1.01/1.14; 0/16.4, 0/19.3, 0/13 | 1.04/1.09, 1.08/1.1, 1.03/1.08; 0/0.732, 0/0.828, 0/0.65 |
| `one-loss-tree` | 1.48, 1.47/1.48, 1.03/1.09; 8.23/8.44, 8.02/8.63, 0.268/1 | 1.04/1.14, 0.999/1, 1.07/1.12; 0.217/1.17, 0.174/0.494, 0.522/1 |
| `one-loss-shards` | 1.24, 1.23/1.25, 1.23; 3.16/3.2, 3.08/3.22, 3.06/3.27 | 1.1/1.12, 1.12/1.13, 1.06/1.07; 1.19/1.39, 1.22/1.29, 1.06/1.27 |
| `one-loss-shuffle` | 1.21/1.23, 1.01/1.16, 1.16/1.17; 1.5, 0/1.5, 1.5 | 1/1.14, 1.13/1.23, 0.999/1.13; 0/1.5, 0/1.5, 0/1.5 |
| `churn-pack` | 1.09/1.11; 1.12/3.73 | 1.07/1.22, 1.1/1.11, 1.07/1.08; 1.95/3.27, 1.56/2.26, 1.02/2 |
| `churn-pack-after` | 6.13/6.14, 6.22, 6.32, with 3, 5 and 3 unfinished; 75.5/134, 216/224, 133/190 | 1.16/1.2, 1.13/1.16, 1.14/1.19; 2.49/2.65, 2.56/3.2, 2.74/3.28 |
| `churn-barrier` | 1.54/1.83, 1.07/1.99, 1.76/3.56; 16.7/55, 1.65/31.1, 29.3/157 | 1.07/1.22, 1.14/1.39, 1.05/1.1; 2.17/3.45, 2.28/3.75, 2.1/2.48 |
| `churn-tree` | 1.53/1.89, 1.12/1.84, 1.57/1.9; 9.55/15.9, 3.14/14.8, 11.1/15.7 | 1.11/1.32, 1.09/1.27, 1.1/1.54; 1.95/5.67, 2.37/5.7, 1.77/9.78 |
| `churn-shards` | 1.22/1.6, 1.66/2.52, 1.08/1.47; 2.59/34.8, 9.17/42.9, 1.16/5.11 | 1.08/1.21, 1.01/1.13, 1.06/1.32; 0.946/2, 1.18/2.23, 0.73/2.43 |
| `churn-shuffle` | 1.11/1.84, 1.1/1.85, 1.49/1.52; 2.29/48.9, 1.97/21.8, 4.68/16.8 | 1.1/1.19, 1.16/1.23, 1.17/1.2; 0.894/2.21, 1.59/2, 2/3.08 |

The new build's work redone passed 1.1 times the unavoidable only in `tree`: by at most 0.055 s with one loss, and by 1.75 and 1.81 s in the worst seeds of two rounds of `churn`.
0.4.0's worst was 165 s beyond it.

**`commands-chain` is slower than [at `0c6d75c1`](timing-0c6d75c1.md),** where the one quiet pair was equal. Here the quiet third pair differs by 34%. The cause wasn't looked for.
