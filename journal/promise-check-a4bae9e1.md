# Promise check at a4bae9e1

Made by a model that didn't write the code. "Held" means only that these runs showed no breach.

| What ran | Size | Result |
|---|---|---|
| `cluster-record`: nine machines; kills, pauses, cuts, lost and old disks, store and database outages, restored states, edited sources | 413 runs, 668 faults | Two known bugs: `replica-status-stays-interrupted` (1, by its symptom), `checkpoint-unread-keep-dead-end` (3 endings) |
| `dormancy/storm_isolated.py`: faults and thaws in sandboxes | 60 seeds | Held |
| `isolated_service.py`: two teams, service and host with `--isolate` | 98 runs, 83 faults | Held |
| `dormancy/v2_only.sh`: only cgroup v2 mounted, half in sandboxes | 48 seeds | Held |
| `durability/sweep_bucket.py`: power loss and kills, state in MinIO, outputs on ext4 and XFS | 350 runs, 456 cuts | Known `append-tail-after-power-loss` twice on ext4; `resume` mended it. A first ext4 sweep died in the harness's remount, and isn't counted |
| `caches/overlap.py` | 272 runs, 273 faults | Held |
| `scale.sh`: 300 engines 20 s away; 20 GB with a kill at about 6 GB, into a digest | Once each | Right, within 64 MiB |
| `cluster-record/probes.sh` | 33 requests | Held |
| `sh_probe.py`, `sandbox_diff.py`, `probes/` | About 160 cases | The finds below |

The checker caught 131 of 132 damaged records. It missed one removed `finally`, which wasn't traced.

## Broken

| Promise | Find |
|---|---|
| B4, OUT-13 | new-machine-keeps-old-outputs |
| CMD-1 | sh-wait-forgives-killed-job, sh-kill-hides-other-jobs, sh-head-passes-failed-check, sh-cuts-writer-as-printer |
| CORE-1, CACHE-6 | cache-folders-halve-updated-product, -skip-patch, -still-partial, -ship-unmade-product |
| CACHE-2, 7, 8 | cache-keys-replaced-program, passed-variable-gives-stale-build |
| FAIL-1, CMD-6, CORE-8 | cache-folders-retry-failed-test |
| CMD-12 | failed-service-saves-cache-folders, ready-refuses-sibling-port |
| FILE-1 | sandbox-keeps-dangling-link |
| CORE-1, CMD-5 | sandbox-waits-for-abandoned-upload |

OUT-2 and REPL-2 were broken by the known bugs above.

## Held otherwise

- **Checked in the record under faults:** B1-B11; CORE-1-4, 7-9, 12, 13, 15; LIM-1; OUT-1-5, 12-15, 17-19; SRC-1, 2; RES-1, 5-7;
  DORM-1-3, 6; LIVE-1, 2; SPOT-1-3; LANG-5; FAIL-7; CMD-2, 3, 8, 9; GIT-1; CACHE-2, 4, 6-8; HOST-1, 2; SEC-1-3, 10, 12; S3-1, 5;
  ORCH-1, 11; SVC-1, 2, 4, 5, 10, 11, 13, 15; REPL-1, 3, 5, 10; APPR-2, 4.
- **Exercised, and judged only by the outputs:** CORE-5 (resets), 17; SPOT-5, 6; LANG-1, 4, 6, 7, 9; FAIL-3-6; DATA-1, 4, 5;
  CMD-7, 10, 11, 14; MOUNT-1; S3-22; ORCH-7, 9; SVC-3; REPL-6; ISO-2, 3.
- **A few direct requests:** CORE-6, 10; LIM-3, 5, 6, 9; LANG-3, 10-12; DATA-2, 3, 6; OUT-7-9, 16; RES-3, 4, 21 (v1, also in
  sandboxes); CMD-13, 15, 18; FILE-7; GIT-3; SEC-4; APPR-3; CACHE-1, 3.

## Not checked

Every promise not named above. Among them: B12, CORE-11, 14, 16, 18, LIM-2, 4, 7, 10, OUT-6, 10, 11, RES-22-25, REPL-7, ISO-1, 4, 5, and all of
IMG, GPU, CERT, PAGE and UPG.

Faults behind known bugs that weren't applied: full disks, failed write-back, database restores, rival runs, disks without extended
attributes, and power loss of the store itself. Memory, CPU and process limits under cgroup v2 can't be tried here, since those
controllers are bound to v1.
