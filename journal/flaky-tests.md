# Tests that failed now and then

## `a_frozen_engine_that_is_drained_is_waited_out`

With 60 copies at once, at a load of 300, it failed 15 times in 56. Each time `offshoot drain` said "the run has no engine 1": the
frozen engine's lease of 5 s had run out before that command reached the root. No two attempts overlapped. So the race is in the
test's set-up, which now starts over if it was too late. Its lease and its assertions are unchanged.

## `checks/history`, seed 26

CI failed once in this check, and its message was cut off. It then passed 600 runs. When the machine was slow, so that a fork took
24 ms, seed 26 failed every time, with old code too: its set-up is a whole run of 224 ticks, and had only the 20 s that a `status`
gets. It was still making progress. The faultless runs before and after a trial now have the 90 s of any root. Whether this was the
failure in CI isn't known.

## Jobs that starve each other

With all jobs at once, the load on 32 cores passed 180, and `writes_and_syncs_slower_than_the_lease_lose_no_engine`, whose lease is
3 s, failed once. It wasn't traced further. The tests, the heavy tests and the fault campaigns now take turns. Each is as parallel
within itself as before.

## `checks/cases/unlabelled-publish-goes-back`

On a quick machine it failed 4 times in 12. A state with no seal that is restored in its run's first second passes for the original
(`DISK_CLOCK_LEAD_NS`). That is a bug of its own, `early-copy-publish-goes-back`. This case now restores after that second.

## Seed 158 of the simulator, with dormancy

It began to fail as "the run hangs" after changes to the core. A `once` command fails while its root is dead, so its runner leaves,
and this seed's orchestrator can't tell the next root so. That root waits by design for as long as the runner could lie dormant, 120 s,
but the check called 80 s a hang. The check now adds that time, only while a dead runner is awaited.
A second model agreed that the old check was wrong, and had the allowance kept from runs with a deadline. It still covers runners of
replaceable commands, which should be awaited for only half a lease.

## Why a busy machine fails many tests at once

A profile at a load of 200 had over half of the time in the kernel's `tasklist_lock`, which every fork, exit, wait and `ptrace` stop
takes. On a virtual machine its waiters halt and are woken one by one, so the whole machine made about 600 processes and threads a
second. Holding the tests to 8, 12 or 16 cores didn't help while compilers filled the others. So CI now compiles first, and then tests
in two lanes. Tests under `strace` suffered most: two moved to the quiet lane, and the one of FUSE now stops only at the calls that it
records. No assertion, lease or time limit changed. In that state, seed 67 of the history check was called hung after 20 s without an
event, although its status showed bytes moving until the end.

## The browser test of a download

It expected nothing from a cancelled run, but a run at rest now gives what it has shown of a folder. It now expects nothing while the
run is live, and exactly the shown file afterwards.

## CI that never began

An installation that had been cut off made `apt-get` refuse, so `.ci/tools` failed, and its message wasn't in the end of the output.
It now finishes such an installation first, and a failed run ends with the end of each failed job's log.

## The tests of restores, on a new SeaweedFS

It takes its very first put at once, and then holds up each other for as long as 13 s, until it is 15 s old. So one put was no proof
that it was ready, and the Rust tests and the cases now make two. That stall showed two real bugs, `unnoted-cancel-undone-by-restore`
and `late-keeper-repeats-once`. Each now has a test that needs no stall.

## `checks/cases/linked-backup-fails-reading-run`

On a busy machine it failed 5 times in 7. Its command could edit the upload before the root had first read it, and the run then gave
the edited file, whole. The command now waits for the first byte. The assertions are unchanged.

## A busy host

Two tests of `faults::loss` passed their 120 s, and the busy tree lost engines, in the same minutes of one CI run. With 6 tests at once
and every core filled by compilers, all 901 of that binary passed, while the host took no time from the machine. The slow state came
only when it did: 17% stolen, 107 runnable threads and 54% in the kernel, during which two history runs also broke their time limits.
The product's share is [forks-stall-command-output](bugs/forks-stall-command-output.md). CI now goes in five stages, with 8 tests at
once and nothing beside those that start engines. It runs the same tests, seeds and limits.

## `a_backup_does_not_bring_back_an_again_that_the_store_knows_to_be_spent`

Its message was lost, but it most likely showed [late-keeper-repeats-once](bugs/late-keeper-repeats-once.md). A new SeaweedFS takes its
first write at once and holds the next ones for 13 s, so the tests' probe had passed too soon. It now waits that out.

## `checks/cases/linked-backup-fails-reading-run`

It failed 5 times in 7, since its command could edit the upload before the run's first read. It now waits for one byte.

## `a_signal_excuses_only_the_job…`

It showed [sh-wait-loses-ended-job](bugs/sh-wait-loses-ended-job.md), whose script failed 3 times in 100, and none of 900 once fixed.

## `a_full_slow_link_and_busy_cores_lose_no_engine`

It failed once beside six other fault tests, on a busy host: see [deep-engine-loses-short-lease](bugs/deep-engine-loses-short-lease.md).
Running it alone made it weaker, so it has its neighbours again. Deep leases now have a wider margin.

## Stalled threads

A preloaded library made threads sleep for up to 150 ms after one system call in 10 or 40, for at most a quarter of their time. That
costs no CPU, and shows rare races within a few turns. The counts are with such stalls, unless they say otherwise.

| Test | Failed | Cause, and change |
|---|---|---|
| `runs_wait_while_the_disk_is_full…` | 25 of 60, and once in CI | It filled the disk while the service's probe held 512 KiB, so there was room again when the root died. It now fills until the service finds the disk full: 0 of 60. The first guess, that it only awaited the wrong notice, was wrong. |
| `reuse-notes-memory` | 4 of 30, with no stalls | Its control often ended before the second sample of its memory. A `finally` now reads the root's peak. |
| The cases with a bucket | Only when forced | SeaweedFS could draw the port of PostgreSQL or a service. It now draws below those. |
| `a_full_relay_still_carries…` | 2 of 432 | [first-grant-waits-at-full-relay](bugs/first-grant-waits-at-full-relay.md). |
| Two of `faults::restarting` | 9 of 151 | [overfull-quota-starves-sink](bugs/overfull-quota-starves-sink.md): now 0 of 488. |
| `a_death_in_a_late_item…` | 1 of 8 | It killed the engine before the earlier output had arrived. It now waits for that: 0 of 248. |
| `a_root_that_stands_still_as_it_starts…` | 3 of 4, with stalls of 1 s | It killed the service before that had noted the root's id. It now reads the id first, as does `runs_that_a_lost_heir…`. |
| The page's "an attempt that printed nothing…" | 1 of 14 | It pressed Cancel on the view that it had left, which is [page-drops-early-cancel](bugs/page-drops-early-cancel.md). It now waits for the new view. |

## Stalled threads again, for 0.5.0

The same kind of library made each thread of the product sleep for up to 250 ms after one call in 30, on a machine at a load of 55 to 190.
Each of these ran once so: the tests of `runs` and `service` with their ignored ones, and all cases. The storms, the busy trees and those under
`strace`, Wine or a browser were left out. The tests of `commands`, `link` and the command line had stalls of 150 ms.

| Test | Cause, and change |
|---|---|
| `a_run_whose_own_folder_has_outputs_expires_only…` | [download-outruns-own-expiry](bugs/download-outruns-own-expiry.md) |
| Seven that move a great deal, such as `the_diamond_finishes` | They passed their 120 s. Five were seen to advance, and two have no output until their end. The limit is unchanged. |

Reading the tests' sleeps found few that can fail a test. Most give a fault its length, or give something that must not happen the time to.

| Test | Change |
|---|---|
| `a_commands_files_have_the_times_of_one_attempt` | Its command reported before it had looked for a file that the test writes 1 s later. It now reports afterwards. |
| `unlabelled-retain-misses-rival`, `switchover-reads-old-primary` | Each waits for an event, where it slept for 1 s. |
| Four cases whose bug is that something never happens | They gave up after 5 to 20 s, and now have the 40 s of every other wait. |
| `what_a_moved_command_prints…`, which failed once among 32 threads | [move-overtakes-command-start](bugs/move-overtakes-command-start.md) |
| `check_busy_tree` | It [plants its own load](lease-depth.md#what-a-starved-machine-still-does), of 8 spinners on 8 cores, and runs in the quiet phase. With its cores to itself it passed 4 of 4. Beside a load of 170 it passed 2 of 4. |

## Two more, found by running one test twelve times at once

| Test | Cause | Change |
|---|---|---|
| `flipped_bits_and_replays_deliver_nothing_wrong` or its twin, 1 of 120 | It met 4 harms where it requires 50. One proxy had no connection at all and the other three, so the engines had reached each other's own addresses. No byte was wrong. | Fresh pairs converse, five at most, until one has met the 50. Each pair's traffic is checked. |
| `a_root_gets_a_pipelines_secret_just_if…`, once in CI | [poll-applies-replaced-file](bugs/poll-applies-replaced-file.md) | None. The product was mended. |
| `a_replica_that_would_start_isolated_runs…`, once | Its SeaweedFS never came up. It runs in a network of its own, where the lock on a port, a UDP socket, kept no other test from that number. SeaweedFS names sockets in `/tmp` after its ports, so it joined another test's master. | The lock is a file in `/tmp`. |
