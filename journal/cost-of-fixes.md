# What the work after 0.2.0 cost

Limits, images, the new uploads, the count of what a pipe took and the service's new queue had all landed with no timing.
The groups `commands` and `endpoints` were added to `bench` for them. [The manual](earlier-figures.md#against-020) has the method.

## Every run

The builds took turns, 0.2.0 first, with no warm-up. Every answer was right.

| Row | 0.2.0 | `00957bb8` |
|---|---|---|
| `commands-single`, a second | 882, 1026, 937 | 503, 523, 481 |
| `commands-pool`, a second | 2424, 2676, 2601 | 1391, 1372, 1382 |
| `commands-limited`, a second | 2247, 2684, 2299 | 1370, 1272, 1343 |
| `commands-image`, a second | 2272, 2757, 2533 | 854, 876, 859 |
| `commands-chain`, ms each | 5.89, 4.79, 5.37 | 6.14, 6.42, 6.13 |
| `command-text`, million lines a second | 22.3, 30.1, 30.1 | 29.0, 24.1, 27.4 |
| `command-files`, a second | 5854, 7171, 6853 | 7417, 7538, 7065 |
| `cat`, GB/s | 0.316, 0.868, 0.775 | 0.822, 0.898, 0.817 |
| `pipe`, GB/s | 0.724, 0.564, 0.746 | 0.530, 0.567, 0.604 |
| `pipe-disk`, GB/s | 0.485, 0.456, 0.445 | 0.517, 0.540, 0.504 |
| `pipe-lines`, thousands a second | 124, 113, 90 | 97, 105, 115 |
| `s3-objects`, s | 2.92, 2.85, 2.93 | 1.27, 1.34, 1.32 |
| `s3-one-object`, s | 3.86, 2.81, 2.77 | 4.60, 4.76, 4.59 |
| `submit`, median ms of 20 | 83.4, 81.7, 81.7 | 89.8, 91.0, 87.0 |
| `first-result`, median ms of 20 | 22.7, 22.2, 22.6 | 24.1, 23.6, 23.6 |
| `each-pool`, thousands a second | 27.5, 28.3, 26.1 | 23.2, 23.4, 23.2 |

A local run of 0.2.0 ignores limits and images, so its three rows on a pool do the same work. They range from 2,247 to 2,757,
which shows the noise: three runs can't settle a change of 5%.

## Small commands run at half the rate

Asking for limits costs next to nothing more, so the cost is in what every attempt gets. Two checks, on a busy machine with a
development build:

- `strace -f -c` on 200 commands showed three more `mkdir`s, three more `rmdir`s and 13 more `openat`s for each than 0.2.0 had.
- 500 commands with `--single` took 1.51, 1.70 and 1.76 s as root. In turn with those, as a user who can make no cgroup, they took
  0.88, 0.85 and 1.20 s. That is about the ratio between the two releases.

So the cause is the attempt's cgroups. In a profile of 1,000 commands, the guard's one thread had 4.9% of all samples in making
groups and 5.8% in removing them. Alone, on a busy machine, making and removing one took 161 µs in the unified hierarchy, 174 µs
for `pids` and 308 µs for `memory`. Cgroup v2, where an attempt has one group, wasn't measured.

An attempt now takes over the unified and `pids` groups of one that succeeded, if they are empty and have refused nothing. The
group for memory is made anew, since cached files would count in the next peak. So a host with only version 2 gains nothing.
These are release builds without link-time optimisation, in turn, on 32 idle cores:

| Row | Before | With reuse |
|---|---|---|
| `commands-single`, a second | 530, 563, 497 | 662, 624, 595 |
| `commands-pool`, a second | 1578, 1478, 1529 | 1715, 1598, 1550 |

That wins back about 0.3 of the 0.9 ms. These weren't tried:

- Groups only for steps that ask for limits, with figures from `wait4`. Other steps would lose the limit on processes, the peak
  of all their processes together, and the telling of a kill for memory from a failure.
- Making and removing groups on another thread. The guard forks with a bare `clone3`, which is safe only while no other thread
  holds a lock. It would take another process.

## Uploads

Many objects take under half the time, now that the store copies nothing. One object takes 64% longer, though the store does
under half the work: its pieces all pass through the sink, and Offshoot's CPU rose from 8.8 to 12.8 s.

Loopback hides most of that loss. `one-object-4` ran once for each on a busy machine: 7.2 s on 0.2.0, and 38.4 s on a development
build of today's code. The root's link carried 0.001 of the payload before, and 1.02 now, which alone takes 20 s. The other 18 s
weren't traced. More workers can't shorten it.

## Not traced at first

`each-pool` runs no command, and lost 16%. `submit` takes 8 ms longer, of which the run itself explains 1. `pipe` uses 11% more
CPU, though `pipe-disk` got faster.

Two guesses found no support. In a profile of `each-pool` on a development build, the functions for provenance, stamps and
dependencies had about 1% of the samples, without what they allocate. And three runs through `submit` made 91 syncs, against 88.

## Every run of `7a16b697`

Release builds took turns, this one first, with no warm-up, so its first run may have paid for cold memory.

| Row | Figure | `7a16b697` | 0.2.0 | Change |
|---|---|---:|---:|---:|
| `job-video` | Seconds | 13.67; 14.01; 13.71 | 14.84; 14.38; 15.72 | **−8%** |
| `job-build` | Seconds | 11.54; 12.03; 11.48 | 11.44; 11.69; 11.96 | −1% |
| `job-release` | Seconds | 20.74; 20.73; 20.87 | 20.13; 19.83; 20.22 | **+3%** |
| `job-assets` | Seconds | 15.65; 15.03; 14.76 | 14.58; 14.90; 15.14 | +1% |
| `job-logs` | Seconds | 15.38; 15.09; 13.88 | 13.92; 15.09; 14.35 | +5% |
| `fanout-slow` | Seconds | 11.75; 11.64; 11.56 | 11.85; 11.53; 11.50 | +1% |
| `objects` | Seconds | 7.17; 6.91; 7.17 | 7.72; 8.02; 8.60 | **−11%** |
| `tree` | GB/s | 0.72; 1.11; 1.11 | 1.04; 0.95; 1.24 | +7% |
| `tree` | CPU-s/GB | 21.4; 14.9; 14.5 | 15.6; 15.6; 13.7 | −4% |
| `relay` | GB/s | 1.08; 1.09; 1.13 | 1.10; 1.08; 1.11 | −1% |
| `cat` | GB/s through a remote command | 1.16; 1.31; 1.27 | 0.77; 0.78; 0.81 | **+63%** |
| `records` | Million lines a second | 16.7; 20.5; 19.4 | 20.4; 16.2; 19.2 | +1% |
| `each-single` | Items a second (target 50,000: met) | 54,171; 57,747; 53,735 | 50,834; 61,924; 64,579 | −13% |
| `each-pool` | Items a second (target 20,000: met) | 23,588; 23,051; 28,299 | 25,311; 34,449; 30,316 | −22% |
| `commands-single` | Small commands a second, on one engine | 2,789; 2,548; 2,614 | 1,071; 1,062; 1,051 | **+146%** |
| `commands-pool` | The same on a pool of 8 | 3,424; 3,519; 3,446 | 3,013; 3,061; 2,887 | **+14%** |
| `commands-chain` | Dependent commands, ms each | 3.75; 3.70; 3.50 | 4.36; 4.13; 4.22 | **−12%** |
| `command-text` | Million lines a second | 26.1; 23.3; 23.8 | 26.2; 21.9; 25.8 | −8% |
| `command-files` | Small files a second, there and back | 13,957; 15,293; 14,446 | 6,383; 7,476; 6,754 | **+114%** |
| `pipe` | GB/s | 0.46; 0.62; 0.55 | 0.57; 0.52; 0.52 | +6% |
| `pipe` | CPU-s/GB | 3.91; 3.37; 3.57 | 3.51; 3.37; 3.29 | +6% |
| `pipe-disk` | GB/s | 0.459; 0.510; 0.446 | 0.451; 0.480; 0.465 | −1% |
| `pipe-disk` | CPU-s/GB | 3.94; 3.70; 3.98 | 3.57; 3.43; 3.55 | **+11%** |
| `pipe-lines` | Lines a second | 98,455; 136,351; 109,933 | 125,797; 136,816; 105,920 | −13% |
| `relay-kill` | Seconds that a death adds (target 0.25: met) | -0.13; 0.05; 0.11 | 0.17; -0.01; -0.06 |  |
| `kill-second-command` | Seconds with no death, for 4 GB | 4.00; 4.51; 5.86 | 7.89; 6.81; 6.22 | **−34%** |
| `kill-second-command` | Seconds that a death adds | 6.90; 1.90; 1.48 | 2.02; 2.16; 2.20 | −12% |
| `kill-second-command` | MB redone | 1,373; 1,386; 1,364 | 1,223; 1,220; 1,212 | **+13%** |
| `kill-second-command` | Peak MiB | 146; 139; 141 | 135; 127; 132 | **+7%** |
| `kill-uneven` | Seconds, with two deaths | 4.04; 4.13; 3.98 | 4.15; 4.31; 4.14 | **−3%** |
| `kill-uneven` | MB redone | 173; 199; 190 | 173; 170; 156 | +12% |
| `masking` | Million lines a second | 1.30; 1.12; 1.18 | 1.41; 1.45; 1.35 | **−16%** |
| `masking` | Small input, ms | 37.8; 34.9; 35.3 | 34.7; 30.1; 27.5 | **+17%** |
| `matrix` | Items a second | 93,573; 92,610; 75,639 | 77,233; 92,221; 86,237 | +7% |
| `matrix` | Small input, ms | 17.7; 13.5; 13.5 | 11.5; 12.7; 13.3 | **+6%** |
| `try-input` | Items a second | 13,765; 15,744; 13,943 | 15,378; 17,422; 15,264 | −9% |
| `try-input` | Small input, ms | 17.5; 16.3; 15.0 | 13.8; 13.3; 13.8 | **+18%** |
| `file-tree` | Files a second | 12,253; 9,962; 9,843 | 9,024; 8,574; 9,488 | **+10%** |
| `file-tree` | Small input, ms | 61.9; 57.2; 62.6 | 35.5; 35.2; 36.3 | **+74%** |
| `builtin-first` | MB/s | 4,514; 6,312; 4,656 | 6,136; 5,490; 5,376 | −15% |
| `builtin-first` | Small input, ms | 19.8; 20.4; 21.7 | 12.4; 12.4; 14.4 | **+65%** |
| `builtin-text` | MB/s | 189; 212; 188 | 185; 186; 203 | +2% |
| `builtin-text` | Small input, ms | 18.8; 19.0; 19.1 | 16.9; 16.5; 15.8 | **+15%** |
| `builtin-untar` | MB/s | 114.5; 117.7; 111.9 | 70.9; 74.0; 68.9 | **+61%** |
| `builtin-untar` | Small input, ms | 30.3; 22.1; 23.2 | 19.4; 20.0; 18.4 | **+20%** |
| `builtin-read-files` | MB/s | 105.9; 102.0; 98.6 | 62.6; 64.0; 66.3 | **+59%** |
| `builtin-read-files` | Small input, ms | 23.5; 21.7; 20.5 | 18.1; 19.7; 19.6 | **+11%** |
| `builtin-gzip` | MB/s | 75.6; 81.4; 73.2 | 73.7; 79.4; 80.9 | −5% |
| `builtin-gzip` | Small input, ms | 15.8; 16.6; 15.5 | 13.4; 16.3; 13.7 | +15% |

## What became of those losses

[The manual](earlier-figures.md#against-020) has `ba56b64f`, timed in the same way, after 56 GiB of memory had been touched.

| Row | `7a16b697` | `ba56b64f` | Account |
|---|---:|---:|---|
| `each-single`, `each-pool` | −13%, −22% | +24%, +53% | [The root's work](root-cpu.md), and [one thread](one-thread-for-a-busy-core.md) |
| `try-input`, `command-text`, `pipe-lines` | −9%, −8%, −13% | 0%, +3%, −6% | [Mostly noise](root-cpu.md#release-builds) |
| `pipe` and `pipe-disk`, CPU | +6%, +11% | −8%, −9% | [A call for every 4 KiB](fast-links.md#printing-to-a-pipe) |
| `masking`'s rate | −16% | −2% | [A call at every byte](small-runs.md) |
| `file-tree`, small | +74% | +7% | [A pause of 20 ms](small-runs.md) |
| Other small inputs | +6% to +65% | −13% to +34% | [About 2 ms are traced](small-runs.md), of up to 7 |

Of the jobs, only `job-release-fast` was run beside 0.2.0 again: 3.39 s against 3.44. `relay-kill` wasn't. The 12% more bytes redone
in `kill-uneven` didn't recur: 175 MB against 192, as medians of three.

## A death at 6 GB of 20

`kill-second-command` made these four runs, in this order.

| Build | Death | Seconds | MB redone | Peak MiB |
|---|---|---:|---:|---:|
| `ba56b64f` | Yes | 45.8 | 6,154 | 182 |
| 0.2.0 | Yes | 57.2 | 6,067 | 215 |
| `ba56b64f` | No | 22.5 | 0 | 140 |
| 0.2.0 | No | 39.1 | 0 | 174 |

At each build's own rate, the bytes redone explain 6.9 of the 23.3 s added, and 11.9 of 0.2.0's 18.1. The rest wasn't traced.
[At 4 GB](fast-links.md#spooling) a death added 2.18 s against 2.24, but twice the row's first run added about 7 s. This was a first
run too. Memory had been touched, though 17 minutes before. Letting 0.2.0 go first would tell whether the order or the build is the cause.

Two more turns followed on another such machine, with 60 GB of memory touched just before. The death added 13.9 and 22.5 s to this
build, and 9.9 and 27.5 s to 0.2.0. So each build's spread is wider than the gap between them. The cause of the spread is unknown.
