# Promise check at b68a742c, by a model

No promise was seen to break. The list is from the brief, `docs/promises.md`, `docs/service.md` and `docs/replicas.md`. "Held" means only
that these runs showed no breach. The build was a release build, and the machine was busy, at a load of 60 to 200.

## The records

| Record | Runs | Faults | Result |
|---|---|---|---|
| Promises: `checks/promises --seed 1100000 --runs 200` | 184, and 17 scenarios | 888 | No violation. 11 programs were too large, and 5 were refused, as they are by 0.4.0 |
| History: `checks/history --seed 110100000` | 200 | 506 | No violation |
| History, with only stops, cuts and second roots: `--seed 110200000` | 150 | 293 | No violation |
| Lab: `checks/history lab --seed 1102 --weed`, on seven machines | 63 | 523 | One false alarm |
| Replicas: `checks/replicas --seed 1101 --orchestrator --roots-on-hosts` | 267 | 30, and 3 aimed | No violation |
| Replicas: `checks/replicas --seed 1103` | 130 | 17, and 3 aimed | No violation |
| Cluster: an earlier tester's load on nine machines, brought up to `checkpoint_files` | 106 | 172 | No violation. 44 attempts went on from a checkpoint, and 22 were thawed |
| Deep: [six levels on six hosts](lease-depth.md#tried-independently) | 31 | One or two each | No violation |

**The checkers can fail.** The history check caught its 147 doctored records, and `checks/replicas --plant` saw the second runs and repeated
`once` commands. The cluster's caught 155 of 156 damaged records. It missed a removed `finally`, which wasn't looked into. `checks/promises` has no planted fault.

**The false alarm.** A root with a lease of 2 s was cut off from its state's store for 3.1 s, and stopped, as `docs/storage.md` says.
The checker allowed that only after a pause of the store. It now also allows it after a cut between those two, with the same message and times.

## Held

| Promise | Record |
|---|---|
| Streams are whole and in order, outputs are those of one engine, and attempts never mix | Promises, history, lab, cluster |
| Acknowledged output is never lost or taken back, even with a torn or older state, or a power loss | Promises, history, lab |
| A false `repeatable` ends as `diverged`, and a changed source fails the run | Promises, history |
| `once` never starts twice unasked | Promises, history, replicas, cluster |
| Memory is bounded, and a full spool or disk gives `over_limit` or costs time | Promises, history, cluster |
| No engine within the deadline gives `no_engine`, and `resume` carries on | Promises, history |
| Orphans stop within a lease, at any depth, and before their work is redone | History, lab, deep |
| A replaced root acknowledges nothing more, and its commands stop within a lease | Replicas, deep |
| An accepted run ends once, and a key gives one run | Replicas, lab |
| Cancels and a group's order stand, also through a restore of the database | Replicas |
| `stdout`, downloads, logs and events outlast a machine, and all replicas agree | Replicas, cluster |
| `finally` follows, the webhook gets each ending, and secrets stay hidden | Replicas, history |
| A run of 0.4.0 with `checkpoint` is refused by name, with its state untouched, and 0.4.0 then finishes it | One run, by hand |

## Not covered

- Whatever landed after b68a742c.
- The brief's sizes: 80 engines, 300 requests that wait 20 s, and 20 GB.
- A fail-over of PostgreSQL, a cut between replicas, and a store that loses data.
- The service's backups, expiry, full disk, priorities, isolation and change of keys, and a move to replicas.
- Other upgrades, clocks that run at different rates, real machines, and systems other than Linux.
