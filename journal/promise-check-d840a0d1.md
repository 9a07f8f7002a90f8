# Promise check of the core, at d840a0d1, by a model

Its scripts aren't kept. `checks/promises` is the check that can be repeated.

- Fault record: 228 generated runs, with 453 kills, pauses, cuts, resets, drains, hand-offs and cancels,
  checked against a model of each program and the commands' own log. No violation.
- Differential runs: about 1,200 programs, bare on one engine beside options, hand-offs, other timings and a
  cancel. Seeds 1178 and 3285 are finds. The other six lines are the generator's fault (`check: false` with `retries`).
- Probes: "held" means only that nothing here broke it, as far as the note says.

| Promise | Result | Evidence |
|---|---|---|
| B1 | held | fault record |
| B2 | broken | new: unchecked-part-hides-caught-failure |
| B3 | held | fault record |
| B4 | held | fault record |
| B5 | held | probe: storm and replay only; the known memory bugs were not rerun |
| B6 | broken | known, its own test rerun: other-engine-suspends-deadline |
| B7 | held | probe: a paused parent: its grandchild job stopped after 1.86 s of a 2 s lease |
| B8 | held | probe: 300 requests, 20 s away: root at 34 MiB after 8 s |
| B9 | held | probe: at 2 GiB, not 20 GB |
| B10 | held | probe: a paused parent: its grandchild job stopped after 1.86 s of a 2 s lease |
| B11 | held | fault record |
| CORE-1 | broken | new: caught-reader-misses-late-failure; known, its own test rerun: shutdown-exit-zero-is-result |
| CORE-2 | broken | new: longer-stdin-keeps-stale-step; known, its own test rerun: each-forgets-repeatable-attempts (3 of 9 tries) |
| CORE-3 | held | fault record |
| CORE-4 | broken | known, its own test rerun: shutdown-exit-zero-is-result |
| CORE-5 | held | fault record: resets and cuts only |
| CORE-6 | broken | known, its own test rerun: each-forgets-repeatable-attempts (3 of 9 tries); known, its own test rerun: diverged-build-past-spool-saved |
| CORE-7 | held | fault record: checked only for `once` commands that had succeeded |
| CORE-8 | held | fault record |
| CORE-9 | held | fault record |
| CORE-10 | broken | known, its own test rerun: other-engine-suspends-deadline |
| CORE-11 | broken | known, its own test rerun: other-engine-suspends-deadline |
| CORE-12 | held | probe: a paused parent: its grandchild job stopped after 1.86 s of a 2 s lease |
| CORE-13 | held | fault record |
| CORE-15 | broken | known, its own test rerun: item-hangs-on-unneeded-failure |
| LIM-1 | held | probe: storm and replay only; the known memory bugs were not rerun |
| LIM-3 | held | probe: large value |
| OUT-1 | held | fault record |
| OUT-2 | held | fault record |
| OUT-3 | broken | known, its own test rerun: output-waits-for-other-reader |
| OUT-4 | held | probe: each sink behind a failed gate |
| OUT-5 | held | probe: each sink behind a failed gate |
| OUT-9 | held | probe: two spellings; known clashing-write-leaves-file not rerun |
| OUT-12 | held | fault record: `>>` only |
| OUT-14 | held | fault record |
| OUT-17 | held | fault record: one version only |
| SRC-1 | held | probe: changed file and glob |
| SRC-2 | broken | new: longer-stdin-keeps-stale-step |
| RES-1 | broken | new: nested-search-hangs-after-resume |
| RES-3 | held | probe: second root |
| RES-4 | held | probe: torn end, damage |
| RES-5 | held | probe: restored copy and `once` |
| DORM-1 | broken | known, its own test rerun: thaw-log-repeats-or-gaps |
| DORM-2 | broken | new: longer-stdin-keeps-stale-step |
| DORM-6 | broken | known, its own test rerun: thaw-log-repeats-or-gaps |
| LIVE-1 | broken | known, its own test rerun: drain-leaves-live-on-pool |
| LIVE-2 | held | fault record: stdout only |
| SPOT-3 | broken | new: longer-stdin-keeps-stale-step |
| LANG-1 | broken | new: caught-reader-misses-late-failure; new: unchecked-part-hides-caught-failure |
| LANG-2 | broken | new: early-exit-opens-gate-before-failure |
| LANG-4 | held | differential runs and probes, in part |
| LANG-5 | broken | known, its own test rerun: pool-passes-slots |
| LANG-6 | broken | new: nested-search-hangs-after-resume; known, its own test rerun: awaited-sink-defeats-stop-early |
| LANG-7 | held | fault record: order and files only |
| LANG-9 | held | differential runs and probes, in part |
| LANG-11 | held | differential runs and probes, in part |
| LANG-12 | broken | new: any-unwrap-opens-gate |
| FAIL-1 | held | fault record |
| FAIL-2 | broken | new: early-exit-opens-gate-before-failure; new: taken-bytes-used-before-checksum |
| FAIL-3 | held | differential runs and probes, in part |
| FAIL-4 | broken | new: caught-reader-misses-late-failure; new: unchecked-part-hides-caught-failure |
| FAIL-5 | held | fault record: outputs agree with one attempt |
| FAIL-6 | held | fault record: final outputs only |
| FAIL-7 | broken | known, its own test rerun: finally-source-blocks-next-clean-up |
| FAIL-8 | held | probe: failure, timeout, cancel of a killed root |
| DATA-2 | broken | new: earlier-take-skips-checksum; new: taken-bytes-used-before-checksum |
| CMD-3 | held | probe: failed inputs only; known false-end-if-guards-child-killed not rerun |
| CMD-8 | broken | known, its own test rerun: exited-once-lost-behind-input |
| CMD-9 | held | fault record: with `restart` |
| FILE-1 | broken | known, its own test rerun: emit-times-mix-attempts |

A promise with no row wasn't covered.
