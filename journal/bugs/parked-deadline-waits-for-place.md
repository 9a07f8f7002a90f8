# parked-deadline-waits-for-place

Status: open
Class: B
Group: 17
Summary: A run that waits for an engine without a root overruns its `--deadline` and `--timeout` for as long as `--concurrency` is full, since only a root gives the verdict.

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md). With one engine, `--concurrency 12` and 41 runs, limits of 40 s ended runs after 44, 52 and 62 s.
  They were `queued` meanwhile, and their roots ended within a few seconds of starting. The roots at the front of the line had most places, and
  [cancels](parked-cancel-waits-a-lease.md) the rest. The two later figures also had a restart of the replicas.
- **A fix to try.** Claim a run whose `deadline_at` has passed beyond `--concurrency`.
