# rare-memory-peak-in-wide-pool

Status: open
Class: B
Group: 9
Summary: On a very busy machine, one run with 166 items through `gzip` and `zstd` on `pool(size: 2, slots: 200)` reached 79 MiB under `--memory 64MiB`. Its repeats took under 50.

- **Found by** `checks/memory --seeds 773299644`, [at a load of 120 to 350](../last-checks-5c47ee55.md). The cause isn't known.
