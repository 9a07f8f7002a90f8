# What the fixes after `25e31cf1` cost

Release builds of `25e31cf1` (before) and `b96861f0` (after) took turns three times, the older first, with no warm-up. They ran on
32 virtual cores of an AMD EPYC with no other work. Every answer was right.

```sh
cargo build --release -p offshoot
python3 bench tree cat each-pool --runs 1
```

| Row | Figure | Before: every run | Median | After: every run | Median | Change |
|---|---|---|---:|---|---:|---:|
| `tree` | GB/s | 0.765, 1.26, 1.40 | 1.26 | 1.02, 1.00, 0.969 | 1.00 | −21% |
| `tree` | CPU-s/GB | 22.7, 15.9, 15.0 | 15.9 | 16.1, 15.5, 16.4 | 16.1 | +1% |
| `cat` | GB/s | 1.28, 1.24, 1.24 | 1.24 | 0.604, 0.643, 0.561 | 0.604 | **−51%** |
| `cat` | GB/s of a shell's pipe | 1.17, 1.35, 1.12 | 1.17 | 1.31, 1.29, 1.04 | 1.29 | +10% |
| `cat` | ÷ the pipe (target 1) | 1.09, 0.916, 1.11 | 1.09 | 0.463, 0.497, 0.541 | 0.497 | **−54%** |
| `each-pool` | Items a second (target 20,000) | 35,550, 44,534, 42,475 | 42,475 | 38,491, 48,934, 46,873 | 46,873 | +10% |
| The whole command | Seconds | 37.17, 30.14, 30.86 | 30.86 | 35.39, 33.53, 35.87 | 35.39 | +15% |
| The whole command | CPU-seconds | 279.9, 238.2, 238.0 | 238.2 | 251.2, 245.9, 254.9 | 251.2 | +5% |

- **`cat` runs at half its rate,** in all three runs, and now misses its target. The shell's pipe beside it didn't slow.
- `tree`'s median fell, but lies within the older build's range, whose first run was slow. Three runs don't settle it.
- `each-pool`'s ranges overlap.

Much of `cat`'s loss came from [leaving output pipes at 64 KiB](bugs/vmsplice-output-corrupted.md). Two in each engine once started
with 256 KiB, which [was undone](bugs/wide-pipe-corrupts-vmsplice.md), so the loss stands.
Builds with 16 codegen units, from just before and after the widening, took turns three times:

| Figure | Before: every run | Median | After: every run | Median |
|---|---|---:|---|---:|
| GB/s | 0.288, 0.614, 0.602 | 0.602 | 0.938, 0.925, 0.926 | 0.926 |
| ÷ the pipe (target 1) | 0.244, 0.503, 0.453 | 0.453 | 0.748, 0.760, 0.715 | 0.748 |

It still misses its target.

## At 94ac5cdf

The same method, against 25e31cf. Only `cat`'s ranges don't overlap.

| Row | Figure | Before: every run | Median | After: every run | Median | Change |
|---|---|---|---:|---|---:|---:|
| `tree` | GB/s | 0.799, 1.44, 1.29 | 1.29 | 1.06, 1.07, 1.04 | 1.06 | −18% |
| `cat` | GB/s | 1.25, 1.30, 1.29 | 1.29 | 0.608, 0.619, 0.658 | 0.619 | **−52%** |
| `each-pool` | Items a second | 39,272, 49,550, 40,856 | 40,856 | 38,518, 34,857, 47,223 | 38,518 | −6% |

## At 523a942f

The same method, with five turns. Only `cat`'s ranges don't overlap, but `tree`'s do only through the older build's first run.

| Row | Figure | Before: every run | Median | After: every run | Median | Change |
|---|---|---|---:|---|---:|---:|
| `tree` | GB/s | 0.793, 1.37, 1.42, 1.51, 1.46 | 1.42 | 0.989, 0.979, 1.09, 0.954, 1.11 | 0.989 | **−30%** |
| `cat` | GB/s | 1.29, 1.42, 1.38, 1.32, 1.42 | 1.38 | 0.642, 0.610, 0.656, 0.634, 0.713 | 0.642 | **−53%** |
| `each-pool` | Items a second | 30,449, 38,852, 48,406, 42,834, 52,041 | 42,834 | 35,520, 44,990, 44,443, 47,527, 49,589 | 44,990 | +5% |

That repeats three turns at 782c4c6e, in which the virtual cores waited up to 148 s a run for their host, against 21 s above:

| Row | Before | After |
|---|---|---|
| `tree` | 0.635, 0.810, 0.614 | 0.992, 1.04, 0.466 |
| `cat` | 1.09, 1.27, 0.597 | 0.709, 0.617, 0.169 |
| `each-pool` | 42,350, 50,058, 19,472 | 25,746, 33,591, 26,174 |
