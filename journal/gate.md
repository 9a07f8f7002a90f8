# The gate is one pool of jobs

`.ci/run` took 47 minutes on 32 cores, and often failed for a busy machine. It had come to go in five stages, with few tests at
once, because of [those failures](flaky-tests.md). The target is 15 minutes, with every test, seed, lease and release.

But for [the last runs](#runs-that-passed), all figures are from 32 cores that eight other work trees were using, at a load of 50 to 230. Wall times are therefore long.

## Where the time went

| Part | CPU-minutes |
|---|---|
| Five earlier releases, compiled in every run | 15, 18, 20, 25 and 27 |
| The tests' build | 41 |
| The release build, which is new here | 27, but five minutes from end to end |
| Clippy, Windows and `cargo install` at level 0 | 13, 8 and 7 |
| All tests, cases and campaigns | 122, in 171 minutes of summed time. `cargo test` counts as one job |

So the floor is 3 minutes of compiling and 4 of testing, once the releases are kept. The rest was waiting in stages.

## What was chosen

- **Earlier releases are kept outside the checkout**, by commit and compiler: 320 MB, and 0.2 s each in place of 105 CPU-minutes.
  Stored states would be weaker, since the upgrade check kills live roots of those releases.
- **One pool, longest first.** Each ignored test and each case is a job with its own log. It takes 32 slots always, and up to 64 while
  a core is free. The pool has tests of its own, since a runner that passes wrongly would hide everything.
- **Cases and the history check run the release build,** which is packaged. They lose the debug build's assertions, so the
  meaning check keeps that build, and `.ci/full` swaps the two. Tests start beside the last minutes of that build.
- **Each job sees only its own processes.** Tests scan `/proc` at every poll, and the machine has only 32,768 process ids.
- **Seed loops use four threads.** `cargo test` runs its binaries in turn, so it is the longest job, and one slow loop holds it up.
- **No debug data.** The tests' build takes 1.9 GB without incremental files. With them, an edit in `core` reached a story in 32 s,
  at a load of 67.

## Two whole runs

| | Compile | Test | Quiet | Failed jobs |
|---|---|---|---|---|
| Already built, with 16 threads for `cargo test` | 15 s | 916 s | 136 s | 1 of 693, from the gate's own fault (below) |
| A fresh clone, with 24 threads and more loops split | 434 s | 720 s | 116 s | 4 of 713, none from load |

In the second run the gate's own jobs had a third of the machine's CPU time. Neither is a time for a quiet machine: from the CPU
times, 12 to 13 minutes are expected there, and 3 to 4 more with no releases kept.

`cargo test` ended last in both, by 6 and 3 minutes. Its `runs` went from 371 s to 249, `trees` from 61 to 7, and `digests` from 40
to 14, under unequal loads. In the quiet phase one test, of `faults::system_calls`, takes all of the time. These are what to shorten next.

All four failures came from new rules. One showed that input which is set aside
[took the disk's reserve](bugs/same-path-wait-fills-disk.md).

## Runs that passed

| Commit | Clone | Machine | Compile | Test | Quiet | Whole |
|---|---|---|---|---|---|---|
| `bf25f34f` | Fresh | Busy | 278 s | 666 s | 95 s | 1,039 s |
| `3d446b41` | Partly built | Less busy | 109 s | 535 s | 100 s | 744 s |
| `758b7018` | Fresh, with the releases kept | Quiet | 199 s | 505 s | 96 s | 800 s |

In the last, `cargo test` took all of the second phase, with half of the cores idle. A new machine hasn't been timed.

## What failed, and wrong guesses

- **Overload wasn't what broke tests.** The first run had 140 to 310 runnable threads, and lost no lease. The host stole no time,
  though, and the slow state of earlier failures came only when it did. So each failure is now printed with the stolen time.
- **The first release panics in a process namespace** whose session leader is outside. That failed 19 upgrades, and jobs now lead a session.
- **A new event blinded the history check.** It took the events file's date for progress, and `engine_time` renews that. A planted
  hang was found after 90 s. It now goes by events of work, and is found after 23 s.
- **Two kinds of SeaweedFS could share a socket.** It names those in `/tmp` after its ports, and the cases' range overlapped the Rust
  tests'. They had never run together. This was found by reading, and the ranges are now apart.
- **Work trees grew to 12 GB,** and filled the disk. A new version gives each crate a new hash, and each `-p` other features, and
  cargo keeps all the old builds. Clean ones took 4 to 7 GB.

## What wasn't built

- **Spare SeaweedFS servers.** One takes 15 s to start, since 4.18 takes a new cluster for one that is still loading. Its other Raft
  takes as long, and conda-forge had no later version. But that wait takes no core, so the pool starts more jobs meanwhile. Spares
  would have had to cross network namespaces.
- **Calling a run hung only when nothing moves.** It isn't as strict as a total time, even with caps on CPU time and restarts: a run
  that crawls on timeouts moves bytes, and uses neither. [forks-stall-command-output](bugs/forks-stall-command-output.md) was such a
  crawl, and only the total time showed it. The limits are unchanged.
- **sccache.** It could save the dependencies, which are 15 of the 41 CPU-minutes of the tests' build. That is half a minute of
  the machine, and a new one has no cache.
- **`rayon` for seed loops.** Its threads would give a panic's message to whichever test had first used them.
