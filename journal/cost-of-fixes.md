# What the work after 0.2.0 cost

Limits, images, the new uploads, the count of what a pipe took and the service's new queue had all landed with no timing.
The groups `commands` and `endpoints` were added to `bench` for them. [The manual](../docs/benchmarks.md#against-020) has the method.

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

## Not traced

`each-pool` runs no command, and lost 16%. `submit` takes 8 ms longer, of which the run itself explains 1. `pipe` uses 11% more
CPU, though `pipe-disk` got faster.

Two guesses found no support. In a profile of `each-pool` on a development build, the functions for provenance, stamps and
dependencies had about 1% of the samples, without what they allocate. And three runs through `submit` made 91 syncs, against 88.
