# Silence is paid for once

**The problem.** A paused root's host cost 19.6 s to the next command. A replica waits three quarters of a lease for the root, and the new
root then waited a whole one, since the old root might have renewed its engines' leases just before the fence. It had made sure of its
run only by *reading*, so nothing recorded when it last did. The least that is safe is one lease from the fault, 10 s.

## Options

| Option | To the next command | Verdict |
|---|---|---|
| Fence after 3 s of silence | 14 s | Dropped on paper. Each short pause would fail a `once` command |
| [Quiet engines](quiet-engines.md) for a root that is only silent | 10 s, or 19 | Dropped on paper. A lost host usually has some of the run's engines too, and nobody can say that those are quiet |
| A replica writes a challenge, which a living host must answer | 11.5 s | Dropped on paper. It needs no steady writes, but is a second race with a winner |
| A numbered series for each host, which a replica closes with a conditional put | 10 s | Dropped on paper. A false alarm stops every root of the host for good, its roots must agree on the next number, and pings must carry it |
| **Pulses that nobody closes** | **9.7 to 9.9 s** | Kept |

The run's own fence already closes the series for that run. The old root writes a pulse and *then* looks for a fence. The new root fences
and *then* lists the pulses. So one of them sees the other's write, and no conditional put is needed. `crates/custody/src/pulse.rs` has the rule.

- **A pulse's name is its machine's clock,** so any process there can write the next without agreeing on a number. While the agent is
  away, its roots do, one at a time. Other machines only compare it with others of the same clock.
- **One object that is overwritten would be wrong.** A write that lands late could bring back the pulse that a replica saw long ago.
- **Only replicas list them.** Hosts would make that quadratic, and a host that has just started knows nothing. A new root is told how
  long each machine has been silent, and one listing after its fence confirms that. It runs beside the request for engines.
- **The journal names the machine,** and only once that root has outwaited all earlier ones. As with the suspects, only the very next root
  believes it. The timer always runs, so nothing here can make a run wait longer.

**The cost** is a put and a delete a second for each machine with roots, a listing a second for each replica, and one more listing for each take-over.
A lease now needs a store that takes writes: one that can only be read for a lease stops its roots, as an outage does. A lease is about 25 ms shorter.

**Two older holes** would have grown, since the second lease had hidden them. A drained engine's reprieve was a whole lease, whatever was
left of the root's own. And a root whose questions went unanswered took a save that had begun *before* them for proof of the later time. Both were
found by reading, and are closed.

**Left to the timer:** a program with [commands on the root](bugs/silence-overlaps-roots-command.md), a root that alone is frozen, a host that still reaches the bucket but no replica, a `resume` by hand, a root that
died while it still waited, replicas that have all restarted since the loss, leases under a second or over an hour, and systems other than Linux.

## Figures

Debug builds unless it says otherwise, on a crowded machine, with the store 25 ms away. `timing.py BINARY silent-host COUNT` and the row `silent-host` time it.

| | Before | After |
|---|---:|---:|
| A paused host's 4 runs, the slowest | 19.6 s | 9.7 s |
| 2 runs, and 7 in another trial | | 9.9 s, 9.8 s |
| The row's 20 runs, the slowest, at a load of 170 to 250 on 32 cores | | 10.7 and 11.5 s optimised, and 12.7 s in a debug build |
| A killed root | 1.4 to 3.3 s | 1.4 and 1.6 s, and 5.2 at a load over 1,000 |

With 10,000 open it has not been timed: `bench/scale/open_runs.py` is for that. The simulator of custody bounds it at 11.2 s: a lease, and a second for a replica to see the last pulse.

## Checks

The simulator of custody has pulses on clocks that differ, some written late, and checks that no two roots' leases overlap. The root's steps
there are a model. Each was broken in turn, for 2,000 seeds:

| Broken | Seeds that fail |
|---|---:|
| No listing after the fence | 30 |
| A lease that counts from the look, and not from the pulse | 2 |
| The pulse after the look | 1 |
| The machine is journalled while the root still waits | 1 |
| An earlier root's machine is believed | 0. A unit test of `Suspects` has it |
| No pulses, in the test of the bound | All 133 |

The core's simulator catches a silence that is overstated by half a lease. `the_silence_of_a_lost_host_counts_towards_its_engines_lease` has real processes.

## What else was in the way

| Finding | Change | By itself |
|---|---|---|
| Each claim counted all running runs under the lock, each submission all queued ones, and each replica looked through all for orphans four times a second | Triggers keep `run_counts`, also for replicas of 0.4.0. A team's places go in one statement | With 10,000 running on PostgreSQL, a submission with its claim took 12.0 and 7.9 ms at the median when it counted, and 7.5 and 2.0 without, in turn at a load of 90 |
| A waiting root looked at its host's store twice a second, on another thread, and its core woke each second | Every 5 s until its first command, and every 10 s | With the next, 28 wakes and 2.5 ms a second became 10.5 and 0.84, for 100 roots of a debug build that were 45 s old. The aim of two is missed: timers of 2 to 5 s each hop between threads |
| Each refused request for an engine added milliseconds to `engine_seconds`, and so an event and a put | It must have grown by 0.1 s | About 6 of those wakes |
| Each replica read every waiting run's approvals each minute | One listing of notes. All are read after a new connection to the database, and each hour | Not timed |
| A new root fetched its own fence | It doesn't | One request |

**Handing a root its supervisor's facts was not built.** A traced take-over has about 40 rounds of requests from the end of the silence. Only
four read what the supervisor knew, and those come before the fence, where the rules need fresh answers. Its processor time is what limits 2,000 at once:
90 ms each in an optimised build, of which 41% is in system calls and 10% in page faults. No function of ours has 1%.

**Spreading roots** needed no code: the orchestrator already draws among all free places. Give every host `--roots`.
