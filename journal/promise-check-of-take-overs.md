# A check of take-overs and parking

An independent check of [pulses](pulses.md), claims in sets, the listing of answers and [parking](admission-by-room.md), on an optimised build of 558803cb.

**The fleet** had three replicas, PostgreSQL, SeaweedFS, an orchestrator, two hosts of roots and two of engines. The store, the orchestrator and each host had a network
of their own, so that a host could be cut off from the replicas, the bucket or the engines alone. The machine had a load of 150 to 270 on 32 cores.

**The record** was each request with its answer, and a line from each long command every 50 ms, with its attempt. 19 clients, with leases of 4 and 10 s, sent 450
runs through 55 faults of 2 to 14 s, with roots on hosts and on replicas. Those cost 362 roots. `checks/replicas --roots-on-hosts` added 77 runs and 12 faults, one
of them a restore, and found nothing broken.

| Promise | Result |
|---|---|
| Attempts at a command on an engine never overlap, but for a moment when its own machine wakes | Held in the record. A store that kept one answer back then [broke it](bugs/unanswered-save-hides-fence.md), which is mended |
| The same for a command on the root | **Broken** in two ways: [one came with pulses](bugs/silence-overlaps-roots-command.md), and is mended, and [one is older](bugs/replaced-roots-command-overlaps.md) |
| A `once` command never repeats, and none starts before its approval | Held in 223 runs. 8 failed by name, as they may |
| An accepted run ends, and its `stdout` is whole | Held |
| Parking starts no command again | Held for a `once` command, a settled one, and one with 60 MB of output, which kept its root |
| A parked run survives a restart | Held, with all replicas, the database and the orchestrator killed at once |
| It keeps its turn, its priority and its group's order | Held roughly. In three queues of 35, the runs were a few places out, and the worst 8. The highest priority came first, and the lowest last |
| It keeps its `--deadline` and `--timeout` | Never early, but [late while `--concurrency` is full](bugs/parked-deadline-waits-for-place.md) |
| It can be cancelled, superseded and then resumed | Held, with one `finally` for each ending. But that [waits for a lease](bugs/parked-cancel-waits-a-lease.md) |
| An answer that is saved by URL wakes its run | Held for 4 of 4, within a minute, through the loss of a replica and of the database |
| 0.4.0's database opens whole | Held twice, for 23 ended, running, queued and waiting runs. No field changed, and `run_counts` agreed with the rows beside a replica of 0.4.0 |
| Its runs are taken over safely | Held for 24 runs and 55 take-overs, with no overlap on engines |

**Why the simulators missed the overlap.** That of custody checks the leases that roots grant, and has no commands. The core's never limits a root's own lease.

**Not tried:** a store that refuses only writes, a dump of 0.4.0 restored over the new schema, clocks that drift, admission by processor time, and more than 60 runs at once.
