# Promise check of the core, at f1d47666, by a model

Of 270 promises, 39 are broken, 70 held and 161 weren't covered. "Held" means only that these runs showed no breach.
The README's known issues may still break such a promise.

## Method

| Record | Runs | Faults | Result |
|---|---|---|---|
| Own: a new generator and checker | 1,521, of 1,105 programs | 3,365 | No violation |
| Cluster: an earlier tester's load and checker, on nine network namespaces | 164 | 255 | `live-reader-hides-failed-step`, once |
| Promises: `checks/promises --seed 910000` | 102, and 17 scenarios | 391 | The same bug once, and one false alarm |
| History: `checks/history --seed 93300000` | 110 | 293 | No violation |

- **The own load** kills, pauses, cuts off and drains engines, and kills, pauses, cancels and resumes roots. It also resets connections,
  moves steps, kills the orchestrator and drops the cache. Some faults came too late to hit anything. Roots were cut off only with their machine, in the cluster load.
- **Its record** has each request, exit code and message, each change of an output, the events, and the commands' own trace. Every attempt stamps its output.
- **Its checker** requires one finished attempt behind each output, no retraction or overlap, and no second start of a `once` command without `--again`.
  It then replays the program with `--single` and those stamps, and compares the bytes. So it misses a mistake that `--single` makes too.
  It caught 6 of 6 doctored records.
- **Known bugs.** The tests of 29 open bugs of the core were run once each. All showed.
- **Probes.** 52 cases cancel a run, once and twice, after a `once` command has exited before its input's end. 112 have a `repeatable` build differ after `resume`.
  None gave a wrong answer. About 100 `sh` scripts were compared with bash, which gave the three new bugs.

The cluster load reached its time limit with one slow job still at work. That job's record wasn't checked, and the last comparison of replicas and webhooks didn't run.

The false alarm is seed 910073: `checks/promises` reports CORE-8 for commands that start again after an `over_limit` ending and its `resume`.

## Broken

Apart from the first row, each is a known bug whose test was run again.

| Promise | Bug |
|---|---|
| CMD-1 | **New:** `sh-arithmetic-hides-failure`, `sh-variable-hides-writer`, `sh-head-skips-later-check` |
| B2, LANG-1, FAIL-4 | `unchecked-part-hides-caught-failure` |
| B5, LIM-1 | `waiting-outputs-pass-memory` |
| B6, CORE-10 | `other-engine-suspends-deadline` |
| CORE-1, CORE-4 | `shutdown-exit-zero-is-result` |
| CORE-2, SRC-2, DORM-2, SPOT-3 | `longer-stdin-keeps-stale-step` |
| CORE-6 | `diverged-build-past-spool-saved` |
| CORE-15 | `item-hangs-on-unneeded-failure` |
| OUT-3 | `output-waits-for-other-reader` |
| OUT-9 | `clashing-write-leaves-file` |
| SRC-3 | `endless-input-kept-whole` |
| RES-1 | `nested-search-hangs-after-resume` |
| DORM-1 | `orphaned-once-failure-forgotten` |
| DORM-6 | `thaw-log-repeats-or-gaps` |
| LIVE-1 | `drain-leaves-live-on-pool` |
| SPOT-1 | `checkpoint-copied-in-unsaved` |
| LANG-2, FAIL-2 | `early-exit-opens-gate-before-failure` |
| LANG-5 | `pool-passes-slots` |
| LANG-6 | `awaited-sink-defeats-stop-early` |
| LANG-12 | `any-unwrap-opens-gate` |
| FAIL-1 | `live-reader-hides-failed-step` |
| FAIL-7 | `finally-source-blocks-next-clean-up` |
| DATA-2 | `taken-bytes-used-before-checksum` |
| CMD-3 | `false-end-if-guards-child-killed` |
| CMD-5 | `event-loop-escapes-timeout` |
| CMD-8 | `idle-guard-loss-spends-once` |
| CMD-13 | `worker-unended-label-fails-next` |
| FILE-3 | `emit-times-mix-attempts` |
| FILE-1 | `cached-checkout-breaks-ties` |
| CACHE-6 | `cache-folders-miss-files-in-home` |

## Held

| Promise | Evidence |
|---|---|
| B1, B11, CORE-9 | Own, cluster: outputs equal the replay or the model |
| B3, B4, OUT-1, OUT-2 | Own, cluster, history: outputs polled against acknowledgements and earlier looks |
| CORE-3, OUT-13 | Own, cluster: each ending has an allowed cause |
| CORE-5 | Own: resets and cuts. Promises: a damaged spool |
| CORE-7 | Own, cluster: no command starts again once its output has appeared |
| CORE-8 | Own, cluster: calm runs. The known `giving-way-restarts-command` and `calm-run-redoes-work` weren't rerun |
| CORE-13, ORCH-11 | Own, cluster: attempts never overlap |
| B7, B10, CORE-12 | History: `orphans_stop`. The known `sudo-process-outlives-lease` wasn't rerun |
| OUT-12 | Own: `>>` only |
| OUT-14 | Own, cluster: no staging area after a success |
| OUT-15 | History: `run_finished` is last. The options of `--events` were not tried |
| OUT-17, OUT-18 | Cluster: whole versions, in order |
| CORE-11, CORE-14, CORE-18, LIM-2, LIM-4, LIM-7, LIM-10, OUT-6, OUT-10, OUT-11, RES-3, RES-4, FAIL-8 | In part. Promises: its scenarios, once each |
| OUT-4, LANG-4, LANG-7, LANG-8, LANG-9, FAIL-3, FAIL-5, FAIL-6, DATA-1, CMD-6, CMD-10, CMD-11, CMD-12, CMD-14, RES-2, RES-6, RES-7, DORM-3, LIVE-2, SPOT-2, MOUNT-1, GIT-1, S3-1 | In part. Own or cluster: used under faults, and judged by outputs and endings only |
| CACHE-2, CACHE-4, CACHE-8 | In part. Own, cluster: second runs with the cache or `--reuse`, and a cache that is dropped meanwhile |
| CMD-2, SEC-2, SEC-3 | In part. Cluster: each command checks its folders and variables, and logs are searched for the whole secret |
| ORCH-1 | Own, cluster: killed orchestrators |
| SVC-1, SVC-4, SVC-13, REPL-3, APPR-4 | In part. Cluster: 73 served runs, 16 ordered pairs in groups, 23 approvals |

## Not covered

B8, B9, B12, CORE-16, CORE-17, LIM-3, LIM-5, LIM-6, OUT-5, OUT-7, OUT-8, OUT-16, OUT-19, SRC-1, RES-5, DORM-4, DORM-5, LIVE-3,
LIVE-4, LIVE-5, SPOT-4, SPOT-5, SPOT-6, LANG-3, LANG-10, LANG-11, DATA-3, DATA-4, DATA-5, DATA-6, DATA-7, DATA-8, DATA-9, CMD-4,
CMD-7, CMD-9, CMD-15, CMD-16, FILE-2, FILE-4, FILE-5, FILE-6, FILE-7, FILE-8, MOUNT-2, MOUNT-3, MOUNT-4, GIT-2, GIT-3, GIT-4,
GIT-5, GIT-6, CACHE-1, CACHE-3, CACHE-5, CACHE-7, CACHE-9, CACHE-10, HOST-1, HOST-2, HOST-3, HOST-4, HOST-5, IMG-1, IMG-2, IMG-3,
IMG-4, IMG-5, IMG-6, RES-21, RES-22, RES-23, RES-24, RES-25, GPU-1, GPU-2, GPU-3, SEC-1, SEC-4, SEC-5, REP-1, REP-2, REP-3, REP-4,
S3-2, S3-3, S3-4, S3-5, S3-6, S3-7, S3-21, S3-22, SRC-4, LIM-9, CMD-17, CMD-18, CMD-19, ORCH-2, ORCH-3, ORCH-4, ORCH-5, ORCH-6,
ORCH-7, ORCH-8, ORCH-9, ORCH-10, ORCH-12, SVC-2, SVC-3, SVC-5, SVC-6, SVC-7, SVC-8, SVC-9, SVC-10, SVC-11, SVC-12, SVC-14, SVC-15,
SVC-16, REPL-1, REPL-2, REPL-4, REPL-5, REPL-6, REPL-7, REPL-8, REPL-9, REPL-10, REPL-11, APPR-1, APPR-2, APPR-3, APPR-5, APPR-6,
SEC-6, SEC-7, SEC-8, SEC-9, SEC-10, SEC-11, SEC-12, ISO-1, ISO-2, ISO-3, ISO-4, ISO-5, CERT-1, CERT-2, CERT-3, PAGE-1, PAGE-2,
PAGE-3, PAGE-4, UPG-1, UPG-2, UPG-3, UPG-4, UPG-5, UPG-6, UPG-7.

## Leads

- Seen once: with `shopt -s lastpipe`, `seq 1000000 | tee copy | read x` fails with 141, where the stage should run to its end.
- Seen twice: a `once` command that reads a `repeatable` build behind `stdin()` starts before the rebuilt output has been compared. The run
  ends as `diverged`, and the command is spent.
- Not tried: workers under faults, streams of many GB, and failed write-back.
