# What the twelve rules cost

Twelve rules for correctness and a change to leases had landed with no timing on a quiet machine. Five rows of `bench` were run
before and after them. **Small files, there and back, now go at 0.44 of their rate.** In the other four rows the builds' ranges overlap.

## Method

Before is `616db0ab`, and after is `3d446b41`. Other changes lie between them too, so no figure belongs to any one rule.
Each commit was built and run in its own checkout:

```sh
cargo build --release --locked -p offshoot
python3 bench tree cat commands-pool command-files first-result --runs 1
```

The builds took turns three times, the older first, with no warm-up. The benchmark checks every output, and every answer was right.

They ran as root, on 32 virtual cores of an AMD EPYC with 128 GiB, Linux 6.18 and Rust 1.95.0. The machine had no other work, though
its host had other tenants. Its cores waited for the host's for 0.7 to 2.9 s in a turn, against 256 to 287 CPU-seconds used.
Files were in memory. The binary grew from 64,680,360 to 66,262,392 bytes.

## Every run

Runs are in the order in which they were made. The ratio is the median after ÷ the median before.

| Row | Figure | `616db0ab` | Median | `3d446b41` | Median | Ratio |
|---|---|---|---:|---|---:|---:|
| `tree` | GB/s | 0.721, 1.07, 1.12 | 1.07 | 1.03, 1.03, 1.07 | 1.03 | 0.96 |
| `tree` | CPU-s/GB | 21.2, 14.7, 14.4 | 14.7 | 14.9, 14.7, 15.0 | 14.9 | 1.01 |
| `cat` | GB/s | 0.649, 0.606, 0.623 | 0.623 | 0.659, 0.614, 0.624 | 0.624 | 1.00 |
| `cat` | GB/s of a shell's pipe | 1.29, 1.40, 1.18 | 1.29 | 1.36, 1.11, 1.23 | 1.23 | 0.95 |
| `cat` | ÷ the pipe (target 1: **missed** by both) | 0.501, 0.433, 0.529 | 0.501 | 0.484, 0.553, 0.509 | 0.509 | 1.02 |
| `commands-pool` | Commands a second | 3,167, 2,716, 3,168 | 3,167 | 3,051, 2,904, 3,031 | 3,031 | 0.96 |
| `commands-pool` | CPU-ms each | 3.77, 3.90, 3.76 | 3.77 | 3.89, 4.03, 3.67 | 3.89 | 1.03 |
| `command-files` | Files a second | 10,751, 10,140, 10,917 | 10,751 | 4,588, 4,765, 5,670 | 4,765 | **0.44** |
| `command-files` | CPU-s | 9.00, 9.53, 8.88 | 9.00 | 10.9, 11.3, 9.88 | 10.9 | **1.21** |
| `first-result` | From the request, median ms of 20 (target 20: met by both) | 11.0, 10.8, 11.6 | 11.0 | 12.4, 11.4, 9.31 | 11.4 | 1.04 |
| `first-result` | The same, worst of 20 | 13.5, 15.4, 14.2 | 14.2 | 15.8, 14.0, 13.2 | 14.0 | 0.99 |
| `first-result` | The whole run, median ms of 20 | 23.5, 23.0, 22.7 | 23.0 | 26.0, 24.6, 20.4 | 24.6 | 1.07 |
| `first-result` | The same, worst of 20 | 30.9, 28.4, 28.6 | 28.6 | 33.9, 29.2, 25.5 | 29.2 | 1.02 |

## What it shows

- **`command-files` is slower in every run.** Its 30,000 files took 6.3 s, and had taken 2.8. That is 3.5 s more, for only 1.9 more
  CPU-seconds. The cause was [the removal of a command's copies](removing-copied-files.md).
- **Three runs can't settle the smaller changes.** The shell's pipe, which runs none of our code, ranged from 1.11 to 1.40 GB/s.
  A small run's median is 1.6 ms longer, but the newer build had both the slowest turn and the fastest.
- The older build's first `tree`, at 0.721 GB/s, was the first run on a fresh machine. Its other two are as fast as the newer
  build's best, or faster, so a loss of a few percent is possible.

No other row was run: none with an object store, a service, capped links, files on disk or a fault.
