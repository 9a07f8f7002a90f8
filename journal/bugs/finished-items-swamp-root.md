# finished-items-swamp-root

Status: open
Class: B
Group: 9
Summary: 2,000 quick commands on a pool each keep a file of 1.5 MB, which a last command reads. No fault strikes. Hundreds of items that have exited return their files at once, a few KiB at a time, so the root spins for minutes and goes far past `--memory`. It tips over in about every other turn, more often on a busy machine.

- **Found by** a model, on 0.5.0. The cause is from reading unless it says otherwise, and paths are below `crates/`.
- **Harm:** Memory: the root reached 227 MiB under `--memory 128MiB`, 74 and 76 under 64, and 259 under the default 256 (4,000 items, width 64). It also spins on a core for minutes, ten times as long as `--single`
- **Takes:** Plain use, no fault: quick pooled commands that each keep 1.5 MB. It tips over more often on a busy machine
- **Promise:** Promise 3, LIM-1, LIM-2. Unlike `wide-storm-costs-root-cpu` it shows at `width: 4`, and unlike `rare-memory-peak-in-wide-pool` it repeats
- **Showed:** At 128 MiB, 4 of 5; at 64 MiB, every run crawled; at the default, 2 of 5 crawled, and 1 passed the limit
- **0.4.0:** It crawls at 64 MiB too, but kept to its limit in 4 of 4
- **Cause:** Exited items leave the width while they return their files: `core/src/placement/lanes.rs:68` allows slots x depth x 3 on each engine, whatever their size. `status` showed 296 at `width: 4`, and `perf` has `Buffer::find` and `spill` on top. By reading: each then gets the smallest window (`streams/windows.rs`, `share`), so pieces are tiny, the shelf gets crowded (`references.rs:57`) and bytes come to the root. What the excess memory is wasn't traced
- **Fix to try:** Bound returning items by bytes, or give the window to the earliest few
- **Test.** `checks/open-bugs/tests/finished-items-swamp-root`.
