# The gate on a slow machine

CI refused a change for six tests, on a machine that took 1,418 s for a gate of 800 s. This has the two of `cargo test`, and the gate's own load.
All figures are from 32 cores that other work kept at a load of 100 to 200, with 10 to 20% stolen.

## The gate's own share

**`cargo test` had the processors' share of one process.** With `sched_autogroup`, Linux shares them between sessions. Each job has one, and so has
each command, but 24 tests with all their engines had one between them.

| Niceness of that session | Its threads' wait for each second of work, in samples of 6 s |
|---|---|
| 0 | 16, 15 and 8 s |
| -12 | 2.6 and 2.1 s |

`.ci/weigh` now gives a job one share for each of its slots. `cargo test` also took 12 slots for its 24 threads, so 76 tests could run at once. It now has 16 of each.
The pool has 20 slots, and up to 40 only while a core is free, under 3% is stolen, and the disk is waited for under half of the time. Those two
limits are guesses. The history check, whose leases are 1 to 2 s, runs alone. What each of these gains by itself in failures wasn't measured.

## Causes

| Test | Cause | Change, and proof |
|---|---|---|
| `a_script_is_strict_and_has_no_pipe…` | Its control's daemon kept its pipe, so it was a reader if the guard looked before its `setsid`. With `</dev/null` [the product had the same race](bugs/slow-daemon-taken-for-reader.md). | The product is fixed, and the control has `</dev/null`. |
| `short_stops_of_every_engine…` | By arithmetic, since its message was lost: an ask's interval, four stops and the root's 16th come to 3.75 s of a lease of 4 s. | All its times are six times as long. 0.4.0, whose root grants nothing to deep engines, still fails it. |
| `a_duplicate_overtakes_a_straggler…` | The duplicate's command could start before the first attempt's, and swap their logs: 1 run of 120 on two cores. | Too few items end for any to look slow, until the first attempt has started. |
| `items_side_by_side_get_whole_trees…` | An engine stores a shared tree as it ends, after a sync, and is killed after the grace period. That only costs a later run time. | It, `a_later_run_gets_the_kept_files…` and the tests of `kept_objects`, one of which also failed, have a long grace. With flushes of 200 ms, at least 4 of 6 failed before, and none now. |
| `no_hang`, with `--upgrade` | Not reproduced, in 80 runs at a third of the speed. Reading found three causes: a new SeaweedFS holds up its second put for 13 s of the 20, the observer reads no events while it waits for that store, and the limits counted time at work. | It makes two puts first, and reads the events before a verdict. Time at work counts a tenth. A planted sleep is still found after 20 s, and a planted spin after 68 s. |
| Any run's end | [A second for each stuck cgroup](bugs/stuck-cgroup-delays-every-run.md), which a neighbour in another namespace may leave. | Fixed. |

Some limits were raised before they had failed: a timeout and a grace of 1 s in the tests of `commands`, and the cases' waits for their set-ups.

## Runs

| Jobs | Machine | Failed |
|---|---|---|
| `tests`, `replicas`, `memory` and `meaning`, with the old pool | 19% stolen | None |
| The ignored tests, cases, upgrades and history, with the new pool | 10% stolen | None of 759 |
| `runs` and `service` | `.ci/slow/run` at half speed, with 1,000 operations a second and flushes of 10 ms | 2 of 1,184, for the shared tree |

## Wrong guesses

- **That the tests with leases of 1 to 3 s would fail next.** The 87 with such a lease, deadline or timeout passed at a quarter of the speed, and again with stalls of 1 s. They are unchanged.
- **That `a_command_that_is_stuck_beside_an_empty_input_times_out` was sensitive.** It always fails under `.ci/slow/run`, whose freezer wakes a sleeper 160 times a second, so
  that the command never rests. It passed 12 of 12 on two crowded cores.
