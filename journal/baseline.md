# The baseline

The baseline is `cf1abdb`, the first commit that does the main job from start to finish. It already asks for
engines ahead. `python3 bench ROW --against BINARY` compares a build with it.

The figures are median / worst, on a virtual machine with 32 AMD EPYC cores and 125 GiB, with files in memory and every
output checked. The later build is `319b189`, or `d5f68fd` in the last row.

| Measure | Runs | `baseline` | Later |
|---|---|---:|---:|
| `relay.flow`, 4 GiB, GB/s | 3, in turn | 1.22 / 1.18 | 1.03 / 1.00 |
| Its CPU-s/GB | | 11.7 / 11.7 | 9.7 / 9.8 |
| `tree.flow`, 4 GiB, GB/s | 3, in turn | 0.95 / 0.95 | 1.12 / 1.11 |
| Its CPU-s/GB | | 20.7 / 21.2 | 19.5 / 20.4 |
| `tree.flow`, 20 GB, seconds | 1 and 3 | 19.3 | 17.2 / 20.4 |
| Its distinct engines, by `engine_started` events | | 31 | 80 |
| Its highest peak MiB at depths 0 to 4 | | 51, 34, 98, 49, 17 | 92, 52, 128, 64, 22 |
| The same with `--delay 0.5..20 --refuse 0.1`, seconds | 4 seeds | 27.1 / 27.8 | 31.0 / 35.8 |

The later builds use less CPU, but are slower on `relay.flow` and under slow starts. Neither loss has been traced. In the
last row two seeds ran at a time, and the builds ran one after the other, so overlap may explain part of that one.
