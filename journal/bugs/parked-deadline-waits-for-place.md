# parked-deadline-waits-for-place

Status: fixed
Class: B
Group: 17

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md). With one engine, `--concurrency 12` and 41 runs, limits of 40 s ended runs after 44, 52 and 62 s.
  They were `queued` meanwhile, and their roots ended within a few seconds of starting. The roots at the front of the line had most places, and
  [cancels](parked-cancel-waits-a-lease.md) the rest. The two later figures also had a restart of the replicas.
- **Cause.** Only a root gives the verdict, and it needed a place like any other.
- **Fix.** A run that is due goes first, and has spare places. Its root ends as soon as the orchestrator says that it is full, and not 2 s later. See [the design](../one-door.md).
- **Test.** `runs_that_are_to_end_go_first_and_keep_to_their_places`, in `crates/service`.
