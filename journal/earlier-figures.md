# Figures of 0.4.0 and earlier builds

This was the manual's page until 0.5.0, and other entries cite it. [Benchmarks](../docs/benchmarks.md) has the current figures.

`python3 bench ROW` repeats a row, and [bench/README.md](../bench/README.md) gives the method. Settings are the defaults,
so TLS, digests and recovery are on, and every output is checked. A pair of figures is the **median / worst** of three runs.

Unless a section says otherwise, figures are of a release build of `ba56b64f` (0.3.0). It ran as root, on 32 virtual cores of an
AMD EPYC with 128 GiB and no other work. An *earlier build* is of 0.3.0's code before that commit.

## 0.4.0 against 0.3.0

These are from `python3 bench tree cat each-pool --runs 1`, with release builds of `523a942f` and `25e31cf` taking turns five times.
The other rows haven't been measured for 0.4.0.

| Row | Figure | 0.4.0 | 0.3.0 | Change |
|---|---|---:|---:|---:|
| `cat` | GB/s through a remote command (target, a shell's pipe: missed) | 0.642 / 0.610 | 1.38 / 1.29 | **−53%** |
| `tree` | GB/s | 0.989 / 0.954 | 1.42 / 0.793 | **−30%** |
| `each-pool` | Items a second | 44,990 / 35,520 | 42,834 / 30,449 | +5% |

## Against 0.2.0

These are rows of `python3 bench --against OLD --long-size 4GB`. The builds took turns, this one first. Losses of over 5% are in
bold. Three runs can't tell a change of about 10% from noise.

| Row | Figure | 0.3.0 | 0.2.0 | Change |
|---|---|---:|---:|---:|
| `each-single` | Items a second (target 50,000: met) | 83,269 / 77,170 | 66,969 / 65,043 | +24% |
| `each-pool` | Items a second (target 20,000: met) | 42,000 / 37,876 | 27,432 / 27,193 | +53% |
| `commands-single` | Commands a second, on one engine | 2,407 / 2,357 | 958 / 934 | +151% |
| `commands-pool` | The same on a pool of 8 | 3,218 / 3,212 | 2,755 / 2,717 | +17% |
| `commands-chain` | Dependent commands, ms each | 3.89 / 4.12 | 4.62 / 4.96 | −16% |
| `command-text` | Million lines a second | 32.4 / 29.8 | 31.5 / 31.0 | +3% |
| `command-files` | Files a second, there and back | 19,425 / 18,461 | 7,733 / 7,655 | +151% |
| `pipe` | GB/s | 0.931 / 0.889 | 0.589 / 0.573 | +58% |
| `pipe-disk` | GB/s | 0.687 / 0.680 | 0.522 / 0.481 | +32% |
| `pipe-lines` | Lines a second | 127,120 / 106,778 | 135,176 / 127,275 | **−6%** |
| `cat` | GB/s through a remote command | 1.30 / 1.29 | 0.838 / 0.831 | +55% |
| `relay` | GB/s | 1.07 / 1.00 | 1.06 / 1.00 | +1% |
| `relay` | CPU-s/GB | 10.6 / 10.8 | 10.7 / 10.8 | −1% |
| `tree` | GB/s | 1.36 / 1.35 | 1.34 / 1.26 | +1% |
| `tree` | CPU-s/GB | 15.0 / 15.5 | 15.3 / 15.3 | −2% |
| `records` | Million lines a second | 19.9 / 18.9 | 19.8 / 18.4 | +1% |
| `masking` | Million lines a second | 1.38 / 1.31 | 1.41 / 1.35 | −2% |
| `masking` | Small input, ms | 34.9 / 37.5 | 27.7 / 27.8 | **+26%** |
| `matrix` | Items a second | 110,026 / 108,612 | 90,135 / 81,536 | +22% |
| `matrix` | Small input, ms | 16.1 / 18.9 | 12.0 / 14.4 | **+34%** |
| `try-input` | Items a second | 17,865 / 17,394 | 17,806 / 17,525 | 0% |
| `try-input` | Small input, ms | 14.8 / 14.9 | 12.4 / 12.5 | **+19%** |
| `file-tree` | Files a second | 13,281 / 11,514 | 10,261 / 9,981 | +29% |
| `file-tree` | Small input, ms | 35.1 / 38.8 | 32.9 / 34.6 | **+7%** |
| `builtin-first` | MB/s | 6,278 / 5,945 | 7,282 / 4,985 | **−14%** |
| `builtin-first` | Small input, ms | 13.2 / 13.9 | 11.8 / 13.3 | **+12%** |
| `builtin-text` | MB/s | 220 / 206 | 217 / 199 | +1% |
| `builtin-text` | Small input, ms | 18.2 / 19.1 | 14.8 / 15.1 | **+23%** |
| `builtin-untar` | MB/s | 133 / 130 | 85.3 / 82.8 | +56% |
| `builtin-untar` | Small input, ms | 17.2 / 22.3 | 15.9 / 16.8 | **+8%** |
| `builtin-read-files` | MB/s | 133 / 131 | 80.1 / 78.1 | +66% |
| `builtin-read-files` | Small input, ms | 18.3 / 19.2 | 21.0 / 21.1 | −13% |
| `builtin-gzip` | MB/s | 77.1 / 76.1 | 70.3 / 69.1 | +10% |
| `builtin-gzip` | Small input, ms | 17.3 / 18.8 | 15.6 / 18.0 | **+11%** |
| `first-result` | From the request, ms (target 20: met) | 11.3 / 15.0 | 9.84 / 15.8 | **+15%** |
| `first-result` | The whole run, ms | 24.4 / 31.3 | 21.7 / 29.7 | **+12%** |
| `idle` | An engine's MiB (target 10: **missed**) | 16.3 / 16.6 | 13.3 / 13.5 | **+23%** |
| `idle` | The root's MiB | 28.8 / 29.1 | 23.3 / 23.4 | **+24%** |
| `submit` | A small run through the service, ms | 51.6 / 63.3 | 84.1 / 115 | −39% |

| Loss | Reason |
|---|---|
| Small inputs and `first-result` | [About 2 ms a run](small-runs.md) go to a larger binary, more checks, the thread for leases and the search for abandoned cgroups. `masking` also waits for its command's cgroups. The further 1 to 2 ms of `matrix` and `builtin-text` aren't traced |
| `builtin-first`'s rate | No cost of its own was found, beyond those 2 ms. The ranges overlap |
| `pipe-lines` | [The root's instructions grew by 6%](root-cpu.md#release-builds). The half that remains is provenance and the bookkeeping of streams |
| `idle` | An engine's own memory is 1.6 MiB, and was 1.4. [The rest is shared pages](idle-engine.md) of a binary that grew from 45 to 60 MB |

`kill-second-command` kills a command's engine at 6 GB of 20. The target is that the death adds no more than in 0.2.0. **That isn't
shown:** the median is higher, though all [three runs](cost-of-fixes.md#a-death-at-6-gb-of-20) lie within 0.2.0's range.

| | 0.3.0 | 0.2.0 |
|---|---:|---:|
| Seconds with no death | 20.9 / 22.5 | 37.9 / 39.1 |
| Seconds added | 22.5 / 23.3 | 18.1 / 27.5 |
| MB redone | 6,154 / 6,164 | 6,065 / 6,067 |

### Loopback

`e4f34fd` had higher rates for `each-single`, `matrix`, `try-input`, `file-tree` and several built-ins, and `7c2986b` for `tree` and
`relay`. Neither was run beside this build. [`each-single` misses the caches more](root-cpu.md), and `gzip` now writes one
member, which takes a slower library. The others aren't traced.

## The main job on capped links

`python3 bench links` gives each engine a network namespace with a capped link. The *floor* is the least time that the links and
the work allow. `-fast` is 10 Gbit/s. The five jobs on slow links ran side by side. A rough run was made once, on slow links: each
start takes 0.5 to 5 s, a tenth are refused, and one working engine is killed.

| Row | Seconds | ÷ floor (target 1.10) | Rough, seconds | `-fast`: seconds | ÷ floor (target 1.10) |
|---|---:|---|---:|---:|---|
| `job-video`: cut as it arrives, and encoded on a pool | 13.9 | 1.09 / 1.09: met | 15.1 | 1.91 | 1.19 / 1.19: **missed** |
| `job-build`: a checkout built, and tested in shards | 11.4 | 1.07 / 1.07: met | 24.5 | 1.19 | 1.20 / 1.25: **missed** |
| `job-release`: four editions packaged, tried and saved | 18.3 | 1.19 / 1.19: **missed** | 21.4 | 3.67 | 1.13 / 1.18: **missed** |
| `job-assets`: 60 assets, each on a fresh engine | 14.9 | 1.17 / 1.20: **missed** | 20.4 | 0.56 | 2.19 / 2.22: **missed** |
| `job-logs`: gzipped logs in a store, summed up | 13.3 | 1.09 / 1.11: met | 16.9 | 0.94 | 1.26 / 1.29: **missed** |

[The journal](main-job.md#what-is-left) says where the time goes in each miss, except `job-release-fast`, where another
three runs gave 1.10 / 1.11, beside 0.2.0's 1.12 / 1.14. `job-logs` and `job-assets` depend on whether a large item comes late: another draw gave `job-logs` 1.24.

| On earlier builds | Time ÷ floor | Target |
|---|---:|---|
| `job-photos`: 1,500 files through workers | 1.08 / 1.09 | 1.10: met |
| `fanout-slow`: one build to 16 shards at 100 Mbit/s | 1.14 / 1.15 | 1.3: met |
| `objects`: from a store through 16 workers, and back | 1.43 / 1.44 | 1.25: **missed**, and not traced on these links |

## Fast links

These are medians of three runs in turn, by scripts that aren't in this repository. The peers are Ray 2.61.0 and Dask 2027.1.0,
warm and unencrypted, on links of 10 Gbit/s with four workers. The rows without a peer ran on loopback.
The journal has the profiles, under [fast links](fast-links.md) and [the main job](main-job.md#what-is-left).

| Case | Seconds | Against | Ratio | Target | Where the time goes |
|---|---:|---|---:|---|---|
| 1 GB through five commands | 1.20 | Ray, 1.95 | 0.62 | 0.55: **missed** | Each end of a pipe costs 1 CPU-s/GB |
| Scatter, 1 GB | 1.04 | Ray, 1.22 | 0.85 | 0.8: **missed** | The producer's one pipe |
| Fan-out, 0.5 GB | 0.85 | Ray, 1.40 | 0.61 | 0.5: **missed** | Files are written, then sent, then read |
| Shuffle, 1 GB | 0.78 | Dask, 0.42 | 1.86 | 1.0: **missed** | The same. The peers write no files |
| The same with `output_pipes` | 0.63 | Dask, 0.42 | 1.49 | 1.0: **missed** | [The spool, and new pages](output-pipes-of-commands.md#the-shuffle) |
| From S3 and back, 0.5 GB | 0.67 | Ray, 0.46 | 1.46 | 1.0: **missed** | New pages, signatures and hashes are 41% of the engines' CPU, and ranges cost the store more |
| 2,000 small commands | 0.65 | Ray, 1.16 | 0.56 | 0.45: **missed** | [The floor is 0.39](brief-commands.md#the-roofline) |
| 100 dependent commands | 0.41 | Ray, 0.48 | 0.86 | 0.5: **missed** | [The floor is 0.18](brief-commands.md#the-roofline) |
| 2 GB through a command | 1.58 | Bare TLS, 2.00 | 0.79 | 0.7: **missed** | Not traced apart from its CPU |
| Its CPU, for each GB | 5.45 | Bare TLS, 3.67 | 1.49 | 1.15: **missed** | BLAKE3 and the CRC are a quarter |
| A chain with spool disks of 250 MB/s | 1.13 | Fast disks, 1.16 | 0.98 | 1.05: met | |
| 30,000 files there and back, in memory | 1.73 | `tar`, 1.45 | 1.19 | 0.8: **missed** | Staging takes 20 µs a file, and then the commit 26 |
| 10,000 on disk | 1.22 | `tar`, 1.04 | 1.17 | 1.0: **missed** | Profiled only in memory |
| 3,000 commands on one engine's 8 slots | 1.18 | Eight `xargs`, 0.62 | 1.91 | 1.3: **missed** | [A slot is empty for 1.19 ms](command-starts.md) between commands, against 0.35 |

## Replicas

`checks/isolate python3 checks/replicas/timing.py BINARY CASE COUNT` starts three replicas, two orchestrators, two hosts, PostgreSQL
and SeaweedFS on one machine, and delays each request to the store by 25 ms. The lease is 10 s. Each row is one run. Those marked †
are of earlier builds, and the last four of debug builds on a busy machine.

| Case | What is timed | Result | Target |
|---|---|---|---|
| `start 3000` | To the first command, at 50 runs a second, while 3,000 wait | Median 0.199 s, slowest 1% 0.225 s | 0.25 s: met |
| `lose-waiting 2000` | From a machine's death to each new root | Median 15.5 s, last 19.6 s | 15 s: **missed** |
| `lose-working 200` † | The same for busy runs, on a machine that is paused | Last 10.9 s | 12 s: met |
| `lose-host 200` † | The same for roots on a host | Last 10.1 s | 12 s: met |
| `silent-host 20` | To the next command of runs on such a host, on a crowded machine | Last 11.5 s | 12 s: met |
| `lose-leader 30` † | From the leading orchestrator's pause to the last run's command | 8.1 s | 10 s: met |
| `lose-writer 3000` † | To the new root of a run that has written 3,000 objects | 9.8 s | 12 s: met |
| `lose-busy 150000` † | To the next command of a run that has finished 150,000 of 0.1 s, 64 at once | 10.5 s | 12 s: met |
| `lose-database 30` † | The database is down for a minute | No root was replaced | Met |

The 2,000 take-overs begin after 8.5 s of silence, and take 242 CPU-seconds, a third of them in the store. So 32 cores need at
least 16 s. A waiting root has 7 threads and 2.1 MiB, and takes a thousandth of a core.

An earlier build ran once on ten machines of 8 cores, five of them for roots. [The hosts' processors are the limit](ten-thousand-roots.md#ten-machines):
2,000 waiting roots take 3 of 8 cores, and a take-over 70 to 100 ms of one.

| Open runs | First command: median, slowest 1% (target 0.25 s) | New roots after a host's pause (target 15 s) |
|---|---|---|
| 5,000 | 0.19 s, 0.38 s: **missed** | The last of 1,015 after 16.0 s: **missed** |
| 10,000 | 0.26 s, 0.87 s: **missed** | Half of 1,979 after 21 s, and some not after 70 s: **missed** |

With 3.5 million runs in PostgreSQL, lists took 2 to 26 ms and searches 7 to 162 ms (target 200: met). That was
`bench/scale/listing.py`, with an earlier debug build on a busy machine.

## One large run

[`one_run.py`](../bench/scale/README.md#thousands-of-engines-and-terabytes) ran on a root of 8 cores and 10 hosts of 4, all virtual
AMD EPYC machines 3 ms apart, whose network runs through tunnels on their own cores. Options were the defaults. Builds were optimised
without link-time optimisation, unless the row says debug. Each row is one run.

| 5,000 engines that read one input | All up | Fault | Others lost | Root's peak | Output |
|---|---:|---|---:|---:|---|
| Flat, 1 MiB | 17 s | 477 killed, and replaced in 2.2 s | 0 | 180 MiB | Right |
| Flat, 1 MiB, debug | 23 s | A machine with 496 went silent. They were replaced in 10 s. | 0 | 188 MiB | Right |
| Under 100 branches, 1 MiB | 12 s | None | 0 | 132 MiB | Right |
| The same, debug | 19 s | 500 killed, and replaced in 1.6 s | 0 | 152 MiB | Right |
| Flat, 8 MB, debug | 43 s | None | 0 | 159 MiB | Right |

All are of earlier builds, before the last change to how readers pass on an input. The root needs two or three
file descriptors for each engine.

On the same machines, 21 streams took 2 TB through 30,000 commands in 462 s, with `--spool 1GiB`. Tags kept each stream's engines on
one machine. The root's peak was 162 MiB after 160 GB and 168 MiB at the end, and no engine's passed 172 MiB. No machine's scratch
folders were seen above 830 MiB. The state grew by 1.2 KB for each command, which is its events and what `--reuse` needs.

An `each` with `after` ran 200,000 commands in 208 MiB (target 256: met), and a million items of built-ins in 408 MiB, once each.
The root's CPU for a command is 0.39 ms on a pool and 0.75 ms with `after`, without link-time optimisation. Both **miss** their
targets of 0.1 and 0.3: [the kernel alone takes 0.13 and 0.25](root-cpu.md#the-aims).

## Later runs, images and GPUs

These are of earlier builds. Those marked † were optimised, on 32 idle cores. The others' times are rough, since the machine was busy.

| Case | Result | Target |
|---|---|---|
| `later-files`: bytes after 20 edits, and after a fresh checkout | 0.23% and 1.8% of the first run's | 3%: met |
| `read_git` of 30 MB, with 20 of 2,000 files changed | 0.3 MB from the server, 0.6 MB to the workers | 3%: met |
| A cache hit of 104 MB in a bucket, to two shards, one run | 0.5 MB on the root's link | Off the root: met |
| A later run with 60,000 files ÷ rsync, as `files` and as `shared` † | 0.23 and 0.24 | 0.5: met |
| A later run's first command, with 500,000 files and 20 GB, of which 1% changes † | 4.6 to 4.9 s | 3 s: **missed**. One thread takes 2.9 s to journal the files' identities |
| ripgrep's `dev` build with `cache_folders` ÷ a kept checkout's 0.91 s, five runs † | 1.43 / 1.48 | 1.1: **missed**. Starting and restoring take 0.24 s, and saving and ending 0.13 |
| Four workers encode a `mounted` film of 488 MB at 400 Mbit/s, seven runs † | 5.23 / 6.31 s | A signed URL's 5.31 / 5.97: met, within the noise |
| `commands-image`: 1,125 a second on 8 slots † | 7.1 ms each | Half of `runc run`'s 24 to 25 ms, one at a time: met |
| A job that takes 0.95 / 1.26 s alone, beside 32 greedy loops, and beside 32 sessions † | 0.99 / 1.09 s and 0.99 / 1.27 s | 1.2 times: met |
| Eight titles in an `each`, with 16 s of GPU work, one run | 16 GPU-seconds | 30: met |
| Two pools of workers on one GPU, ten items, one run | 12.4 s | 15 s: met |
| `checks/soak`: a million segments of 4 KiB, with 26 engines and 4 roots killed | The root's median MiB by third: 17.0, 16.8, 17.5 | Passed |
| `checks/soak/lost-graph.sh`: 8,000 results and six losses, three runs | The root's peak was 52 MiB | 64: met |

## Lost parents and machines

`python3 bench root-loss served-loss parent-loss` kills the root or a parent at 70% of six jobs. At the median of five seeds, each redid at most 1.1 times
the work that was running, and a second. The worst of 90 runs redid 2.6 s more than 1.1 times. [The journal](results-that-outlive.md) has the table.

The rest are of earlier builds. Four jobs of 40 steps, a second each, ran on 13 machines that were network namespaces of one. The fault came at step 32, and with
none the run took 41.7 s. Each row is one run of a development build on a busy machine.

| Fault | Steps redone, of 160 | Seconds |
|---|---:|---:|
| The root is killed and resumed | 0 | 43.9 |
| The root is cut off for 12 s | 0 | 48.6 |
| The jobs' parent loses its machine | 0 | 44.0 |
| That machine is drained | 0 | 41.8 |
| One job loses its machine, with a checkpoint every 5 steps | 2 | 53 |
| That machine gets 30 s of notice | 0 | 41 |

With a checkpoint of 10 GB, which was saved and came back whole, the engine peaked at 43 MiB and the root at 55 MiB.

At peak load, 200 runs went through two replicas with their state in SeaweedFS, and needed 20,572 command-seconds. Each row is
one trial of a release build on 32 idle cores. The targets are under 2% and 15 s.

| Fault | Work redone | Seconds added, slowest 1% | At most |
|---|---:|---:|---:|
| Every root is killed | 0.13% | 2.1 | 33.3 |
| Every middle engine is killed | 0 | 2.3 | 2.4 |
| The store pauses for 10 s | 0 | 5.9 | 5.9 |
| A replica's machine is lost | 0 | 6.6 | 6.6 |

## Faults and stragglers

These are of the older release `7c2986b`. The table has the seconds added by losing a worker's machine half way, on capped links with 8 idle cores, once each. The lease is 10 s, a
spare machine is there, and no command says `duplicate`. Every answer was right. The target is the lease, the lost work and 1 s.

| Shape | With no fault | Killed | Frozen | Unplugged |
|---|---:|---:|---:|---:|
| `chain`, which loses 2.8 s of work | 5.6 | 12.5 | 12.5 | 12.5 |
| `scatter` | 5.7 | 9.3 | 9.5 | 9.3 |
| `fanout` | 8.2 to 9.3 | 4.6 | 3.8 | 5.9 |

| Case | Result | Target |
|---|---|---|
| `straggler.flow`, twice, on 8 idle cores | 7.2 s, and 37 commands for 36 items | 10 s and 10% more: met |
| The same on fresh engines | 7.3 and 7.4 s, and 37 commands | |
| A pool's engine is frozen among 24 items of 1 s with `duplicate`, three times at each of four moments, on 8 idle cores | 1.0 to 1.2 s added until the process exits, and 2.9 to 3.0 s among the last items | 3 s: met |
| Items redone when a worker kills its engine as it takes an item, on a busy machine | One in five runs, and two in the sixth | One: **missed** once |
| `example-hls`, once, on 8 idle cores | 165 s, against 148 s with `xargs`: 1.11 | 1.05: **missed** |

`example-hls` kept the cores 95% busy, so what is left is processor time. It hasn't been traced.

## Separate machines

These are of the older release `7c2986b`, and ran on 23 virtual machines of 2 cores, 4 ms apart, whose network runs through tunnels on their own cores. The build was
optimised, without link-time optimisation. Every run is listed. **This table predates the last changes to how pools queue items
and to shuffles.** The targets are those of the same shapes above.

| Shape | Network | Time ÷ floor | Target |
|---|---|---|---|
| `chain` | 200 Mbit/s | 1.17, 1.15 | 1.12: **missed** |
| `fanout`, to 16 | 200 Mbit/s | 1.18, 1.22 | 1.5: met |
| `scatter` | 200 Mbit/s | 1.29, 1.25 | 1.15: **missed** |
| `shuffle`, 10 by 10 with 320 MB | 100 Mbit/s | 2.36, 1.40, 1.42 | 1.4: **missed** |
| `busy` | 100 Mbit/s | 1.41, 1.54, 1.42 | 1.35: **missed** |
| `busy` | The root 70 ms from its hosts | 2.63 | |

With the root 70 ms away, and on that same build, 200 tiny commands on a pool of four took 0.88 to 0.90 s in three runs. The
target is 2 s.

[`bench/scale`'s load](../bench/scale/README.md#many-runs) ran once, with 4 services on machines of 8 cores and 22 hosts of 2
cores. It had 1,508 runs open at once, and 5 new ones a second. All 2,000 ended as they should.

| The 400 timed runs | Median | Slowest 1% | Worst |
|---|---:|---:|---:|
| Seconds longer than alone | 0.12 | 1.85 (target 2: met) | 5.6 |

## Not measured on this code

The other rows of `python3 bench --list`. `git show f0827342:docs/benchmarks.md` has older figures for many of them. Among those,
`one-object`, `objects-small`, `crowd`, `graph-2000` and `frames-shell` **missed** their targets.
