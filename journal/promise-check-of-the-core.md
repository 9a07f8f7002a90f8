# Promise check of the core, at 1a3d258c, by a model

`python3 checks/promises --binary BIN` runs the load and the named scenarios. "Held" means only that these runs showed no breach.

**Load:** 370 runs of random programs, each compared with a model, under 1,542 faults: engines killed, paused, cut off and drained;
roots killed, paused and cancelled; commands and the orchestrator killed; resets, hand-offs and flipped spool bits. Some faults hit
nothing, as when no spool existed; the first 152 runs' spool flips probably all missed. One alarm was the checker's own (`duplicate`),
and is mended. The checker caught 6 of 6 doctored records. Each scenario and probe ran once or twice.

| Promise | How it was checked | Result |
|---|---|---|
| CORE-2, CORE-6 | Load; `false-repeatable`; probes | **Broken:** `each-forgets-repeatable-attempts` |
| CMD-8 | Load (no second start); 25 probes of a run's end | **Broken:** `exited-once-lost-behind-input` |
| B1, B2, B11, CORE-1, 4, 9, CMD-3, OUT-12 (`>>`) | Load: outputs and saved attempts' inputs against the model | Held |
| B3, B4, OUT-1, 2 | Load: outputs polled against events and the last look | Held |
| CORE-3, 15, RES-1, FAIL-1, 7 | Load: every ending explained, resumed to success, `finally` last | Held |
| CORE-8, 13 | Load: commands' own traces | Held |
| B7, B10, CORE-12 | Load: only that attempts never overlap; the lease wasn't timed | Held in part |
| LANG-1, 4-8, FAIL-3-6, CMD-4, 6, 9, DORM-1-3, LIVE-1, 2, OUT-3 | Used in the load, judged only by outputs | Held in part |
| SRC-2, 3 | Load; probe of a trimmed input that is edited or short | Held |
| CORE-5 | Load (resets); `damaged-spool` | Held |
| B6, CORE-10, 11 | `deadline` | Held |
| CORE-14 | `slow-link` (8 Mbit/s); no slow disk | Held in part |
| CORE-18 | `line-of-readers` (dead and frozen readers); bytes sent not counted | Held in part |
| B5, LIM-1, 2 | `wide-each` at 64 MiB; not millions of items | Held in part; see the leads |
| LIM-3 | One probe's oversized batch | Held in part |
| LIM-4 | `full-output-disk`, `full-state-disk`, `full-scratch-disk`, `small-spool`; not the move off a short disk | Held in part |
| LIM-7, RES-4 | `damaged-state`: a flipped bit in each file of a killed run | Held |
| LIM-10 | `stalled-events` | Held |
| OUT-4, 5, 6 | `edited-staging`, `removed-staging`; no failed sync | Held in part |
| OUT-10, RES-3 | `rivals` | Held |
| OUT-11 | `modes`; no ACLs | Held in part |
| FAIL-8 | `bad-finally`; probe of `cancel` after a kill | Held |
| CMD-5 | Probes: pauses of the engine or root fire no `timeout` | Held in part |
| B8, B9, B12, CORE-7, 16, 17, RES-5, 7, and every id not named above | | Not checked |

Faults not applied: power loss, failed write-back, killed guards, restored states, `s3://` state, separate hosts.

## Leads

- `random_bytes(1MiB) | zstd(1) | unzstd() on pool(size: 2, slots: 100)`, 200 items at width 200 and `--memory 64MiB`, gave 33 MiB
  in 19 s. Width 4 gave all 200 MiB in 3 s. Width 600 hadn't ended after 100 s. It crawls, and wasn't shown to hang.
  `wide-each` was then cut to 200 items with no `unzstd`, so it doesn't cover this.
- A `once` script that has exited while its `>(...)` job still runs needs `--again` if another step fails just then.
- When failed `once` commands share a label, the printed `--again` is refused, and only that refusal gives the right one.
