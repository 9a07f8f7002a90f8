# What a small run pays to start and end

**Problem.** On small inputs, `file-tree` took 62 ms where 0.2.0 took 35, `builtin-first` 20 against 12, and other rows 6 to 20% longer.
`masking` logged 16% fewer lines a second.

Profiles were flat, and alike for both builds. The two real faults were waits. They showed when a run's wake-ups, from `perf record -e
sched:sched_waking --switch-events`, were followed backwards from its exit.

| Cause | Change | Gain by itself |
|---|---|---|
| The writer of `--reuse` notes paused for 20 ms after its last write. The `unpark` that should end that was used up by the channel, which parks too | A second channel ends the pause | `file-tree`, from 56.7 to 37.4 ms |
| Linux waits out an RCU grace period to grow a table of descriptors that threads share | Engines and guards make room for 1,024 before any thread starts | Each growth took 23 to 32 ms on a busy machine, and one was on the path of `job-assets-fast`. No whole run was timed without it |
| The search for fragments of secrets made a call at every byte of a log | Text is passed over until a pair of bytes could start a secret | CPU-ms in masking 10 MB, on a busy machine: from 32, 25 and 28 to 16, 19 and 13. For 0.2.0 they are 22, 12 and 11. With one branch for each pair they were 19, 26 and 24 |
| `run` built the parsers of all 22 commands, and parsed its options once more for the timeout | It builds its own | From 26.2 to 24.9 ms, as medians of 60 in turn on a busy machine. Other work landed between those two builds |

## On idle cores

Release builds took turns on 32 cores. These are ms, as the median and the worst of 13 to 25 runs. Commit 485f94c8 has the switches, and
`bench/trials.py`. It has the first two changes, and masking with one branch for each pair.

| Small input | 0.2.0 | 485f94c8 | Without the probe of five threads | Keeping the loader's pages | Guard started with the engine |
|---|---|---|---|---|---|
| `file-tree` | 34.9 / 44 | 37.4 / 40 | 34.9 | 35.6 | 36.1 |
| `masking` | 29.6 / 35 | 34.7 / 38 | 34.0 | 34.9 | 33.1 |
| `matrix` | 13.9 / 17 | 15.5 / 18 | 14.2 | 15.6 | |
| `try-input` | 14.7 / 18 | 15.7 / 20 | 14.8 | 16.0 | |
| `builtin-first` | 14.9 / 18 | 16.8 / 20 | 16.4 | 16.9 | |
| `builtin-text` | 14.6 / 18 | 17.4 / 19 | 16.1 | 16.8 | |
| `builtin-untar` | 18.2 / 23 | 19.7 / 24 | 18.7 | 19.4 | |
| `builtin-read-files` | 16.6 / 20 | 18.3 / 22 | 17.7 | 18.1 | |
| `builtin-gzip` | 15.7 / 20 | 17.7 / 20 | 17.0 | 17.2 | |
| `builtin-append` | 15.1 / 19 | 15.6 / 21 | 15.6 | 16.3 | |
| `builtin-tar` | 17.0 / 21 | 16.8 / 22 | 15.5 | 16.8 | |

None of those three was kept. The probe costs about 1 ms, in 0.2.0 too, and turns a panic under `ulimit -u` into a message. The loader's pages
gain nothing sure. An early guard is one more process for each engine, also for those that never run a command.

`builtin-first` has no cost of its own. Run as the row does it, straight after a large input, it took 15 to 18 ms against 12 to 13.
`masking` took 131 to 151 ms for 200,000 lines, against 126 to 145. The medians are 6 ms apart, as on the small input.

## The 1.5 to 2 ms that every run had gained

In 25 runs of `builtin-first`, the main thread had 2,172 samples, against 1,844 for 0.2.0. This was before the change to the parsers.

| Part | More samples |
|---|---|
| The search for abandoned cgroups at the end | 60 |
| Page faults, some of them within the other parts: the binary has 60 MB, and had 45 | 51 |
| The checker, and the check of what has changed since a release | 46 |
| Parsers of the command line | 45 |
| Relocations: 54,532, against 45,838 | 23 |

The thread for leases adds 30 beside those. A run with a command on a fresh engine takes 9 more CPU-ms than 0.2.0's 91 on a busy machine, of which
3.2 are the kernel's work on the files of cgroups. `masking` waits for all of that, since its engine's end is the last thing that it does.
