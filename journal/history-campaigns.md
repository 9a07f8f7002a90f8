# Campaigns of the history check

These are all the campaigns on `04d8ac9`, and on `a4d41f8` and `a74beb8`, which each add one fix. Of 14,425 runs, none lost
acknowledged output or saved a wrong byte. Five [broke a claim](#broken-claims).

| | Commit | Machines | Command | Time | Runs | Hit by a fault | Taken over | Broke a claim |
|---|---|---|---|---|---|---|---|---|
| A | `04d8ac9` | 12 | `machine --seed 60000000` | 401 s | 1,311 | 880 | 2 | 2 |
| B | `04d8ac9` | 12 | `machine --seed 70000000` | 393 s | 1,325 | 854 | 2 | 1 |
| C | `04d8ac9` | 1 | `--runs 2300 --seed 1400000 --jobs 12` | 473 s | 2,300 | 2,065 | | 0 |
| D | `04d8ac9` | 1 | `lab --seed 5800000 --outage-every 3` | 309 s | 550 | 388 | 4 | 0 |
| E | `04d8ac9` | 1 | `lab --seed 5900000 --aim-at-heirs --jobs 6 --strike-every 6` | 307 s | 1,561 | 567 | 16 | 1 |
| F | `a4d41f8` | 1 | `--runs 2300 --seed 1500000 --jobs 12` | 473 s | 2,300 | 2,043 | | 0 |
| G | `a4d41f8` | 1 | `lab --seed 6800000 --outage-every 3` | 299 s | 315 | 247 | 2 | 0 |
| H | `a4d41f8` | 1 | `lab --seed 7900000 --aim-at-heirs --jobs 6 --strike-every 6` | 310 s | 1,181 | 412 | 13 | 1 |
| I | `a74beb8` | 1 | `--runs 2300 --seed 1600000 --jobs 16` | 349 s | 2,300 | 2,037 | | 0 |
| J | `a74beb8` | 1 | `lab --seed 8900000 --aim-at-heirs --jobs 6 --strike-every 6` | 310 s | 1,282 | 419 | 15 | 0 |

The twelve were virtual machines with 26 cores in all: an orchestrator (1 core), five hosts (2 each), two for `roots` (4 each), a
service (2), two standbys (1 each) and a store (3) with SeaweedFS 4.18. They had 26 clients and the default strikes. The one
machine was a 32-core AMD EPYC virtual machine that other work kept busy. Each lab also had `--weed` and `--seconds 290`.

## Faults

| Landed | C | F |
|---|---|---|
| Engines or guards killed | 1,373 | 1,249 |
| Roots killed, or a second root | 1,177 | 1,201 |
| Pauses and freezes | 617 | 591 |
| Work moved | 556 | 622 |
| Resets and partitions | 530 | 538 |
| Power losses, and lost staged bytes | 463 | 466 |
| Torn or rewound state | 457 | 469 |
| Cancels and interrupts | 316 | 284 |
| Refused engines, or a changed source | 224 | 212 |

| Dealt in a deployment | A | B | D | E | G | H |
|---|---|---|---|---|---|---|
| Power losses | 20 | 17 | 20 | 8 | 26 | 9 |
| Machines destroyed | 0 | 0 | 6 | 0 | 3 | 0 |
| Machines paused | 4 | 4 | 13 | 7 | 16 | 5 |
| Partitions | 14 | 15 | 21 | 6 | 16 | 8 |
| Signals to engines and guards | 733 | 743 | 304 | 115 | 280 | 103 |
| Signals to roots | 472 | 457 | 269 | 112 | 236 | 122 |
| Signals to agents, orchestrators and services | 255 | 258 | 133 | 62 | 155 | 43 |

The labs count only partitions that cut a machine off from all the others, and D and G also had partial ones. In E, G and H,
22 runs were under way on the standby that had taken them over when it lost power. None broke `taken_stdout_continues`.

## Broken claims

| Runs | Claim | Cause | State |
|---|---|---|---|
| 1 each in E and H | `taken_runs_are_given_up` | A root was cut off, replaced and then paused. On waking it failed with `can't sync`, for a missing local file, and its service showed that instead of the take-over. The run succeeded on the standby. | Since `a74beb8` the service names the take-over too, which no campaign is known to have exercised. Why the file was missing isn't known. |
| 1 in A | `taken_stdout_continues` | The first root died as it started, and the next then named no offset. So the first offset in the standby's `stderr` was a later root's. | Fixed in `a4d41f8` |
| 1 each in A and B | `saved_work_stays_done` | The clocks were about 0.2 s apart, and the check needs 0.1 s. Each command started once. | Not the product |

Earlier commits showed two more:

- A machine that stood still just as it started a root took its run back from the standby, which broke
  `taken_runs_are_given_up` once in 1,447 runs. [Two roots](two-roots.md) has the fix.
- `no_hang` assumes fast links. With 15 to 25 ms of delay each way, 1% loss and 200 Mbit/s, 4 of 361 runs had a 600 MB
  stream that was still moving but gave no event for 120 s.

## Holders, sinks' results and the cache

The old programs passed 60 runs of 60 on the new design, which showed little: most of their commands print well under a
megabyte, and `emit` repeats one line, so a chunk in the wrong place could look right. Sixteen programs were added, with
numbered lines, and faults that wait for an engine whose commands have all finished.

| Finding | How it showed | What it taught |
|---|---|---|
| A run hung when the root couldn't dial holders two levels down, which then handed over to their parent and left. | `no_hang` in 2 of about 150 runs of `grid`, both with a partition. Blocking new connections for 3.5 s was enough. | Only `grid` has holders whose parent isn't the root. Kills alone never showed it. So `lowered` now runs the others one level down. |
| A command two levels down that had succeeded was reported as `stopped`, and its last log lines were lost. | Once in 400 runs, by chance, through `last_lines_are_logged`. A two-line program with `--relay` then gave it in 7 runs of 60, with no fault. | Logs had been checked only after a cancel. `endings_are_reported` checks them after a success. |

Two alarms were the check's own. An item that is queued on an engine can start there after that engine is cut off, with
no event, so `items_fail_alone` now asks the trace where it ran. And a lost `live` command isn't always called `live` in
the message.

Where it could, a new claim uses cause and not time, so that load can't break it. The `live` command ends only once its
output has appeared, the `emit` command only once a file has been read, and a command that runs after a sink looks for
the file itself.
