# Many roots: take-overs, starts and waiting

**The problem.** With 200 runs on a lost machine, the last had a new root after 15.4 s, against a target of 12. Starts were slow, and
each open run polled the bucket. A trace of one run's requests showed why: nine round trips before the first command, and a take-over
that read the record five times and polled 27 times while it waited.

Each pair below is one run of each build, on the machine that [Benchmarks](../docs/benchmarks.md#replicas) describes. The changes were
timed only together. What each saves is counted from the trace.

| | Before | After |
|---|---|---|
| The last of 200 new roots | 15.4 s | 10.9 s |
| The first command at 50 runs a second, with 1,200 open: median, slowest 1% | 2.8 s, 3.8 s | 0.46 s, 0.82 s |
| Requests a second from 1,200 runs that have just begun to wait | 613 | 127 |
| A root's threads | 15 | 12 |

| Change | What it saves |
|---|---|
| The last call to a silent root ends at the deadline | Up to 6 s. A killed root refuses at once, so earlier trials hid this. The trial now pauses the machine. |
| The heir keeps the root's address, and a new root keeps the record's small objects | 17 polls, and four readings of the record |
| The keeper's note goes with the first fence, and the probe of the server with the only sync | Four round trips of a start |
| A commit that only notes the lease doesn't wait for reports | One more |
| Listings in place of looks | See [the bug](bugs/s3-resume-looks-at-every-object.md) |
| A replica's roots print their progress ever less often | Those lines are the likely source of the 127 requests. It came after the measurement. |

**No polling.** A replaced root must stop its commands within a lease, so it needs word from the store. A connection to its replica
wouldn't tell it of a `resume` by hand. One shared object that every successor rewrites would make all roots look at once, and a repeated
put could bring an old value back. So a successor leaves a note of its own, and each replica lists those for all its roots.

**Packs only add.** Removing packed segments would free their names. A replaced root could then write there unopposed, and a follower
would take a missing segment for the end. So small segments are stored twice or more until the run expires.

**Roots on hosts.** A root needs the bucket's keys, the run's secrets, its upload and a supervisor, which is most of a replica. So in
place of a new kind of launch, a replica got a quota, `--roots`. The price is four connections to the database for each such machine.

**What is left.** Two targets are missed. A start still has five round trips, and took 0.23 s alone in a debug build. A take-over has
about 50 requests, most of them in turn. SeaweedFS took 64 ms of processor time for a run of about 22 requests, so 2,000 take-overs would
cost it some 300 s, on the same 32 cores as the roots. That estimate would explain most of the 14 s that they took, but a store on
machines of its own hasn't been tried. A new root also still fetches the run's whole log and events.
