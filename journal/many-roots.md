# Many roots: take-overs, starts and waiting

**The problem.** With 200 runs on a lost machine, the last had a new root after 15.4 s, against a target of 12. Starts were slow, and
each open run polled the bucket. A trace of one run's requests showed why: nine round trips before the first command, and a take-over
that read the record five times and polled 27 times while it waited.

Each pair below is one run of each build, on the machine that [Benchmarks](earlier-figures.md#replicas) describes. The changes were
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

[Old runs](old-runs.md) and [roots on hosts](roots-on-hosts.md) came later.

**What that left.** Two targets were missed. A start still had five round trips, and took 0.23 s alone in a debug build. A take-over has
about 50 requests, most of them in turn. SeaweedFS took 64 ms of processor time for a run of about 22 requests, so 2,000 take-overs would
cost it some 300 s, on the same 32 cores as the roots. That estimate would explain most of the 14 s that they took, but a store on
machines of its own hasn't been tried.

## Threads, and fewer requests

A root's writers are now futures that may block, and give up their threads after 2.5 s without work. That took a few lines in each
loop, where a pool would have needed each loop's state in a struct. Other roots keep their threads, since the system may refuse new
ones. A waiting root went from 12 threads to 6. Leases have since got one of their own.

| Change | What it saves, counted from traces |
|---|---|
| A root passes over its own note of a take-over | 24 polls after each |
| The note is repeated only after a slow take-over, an heir is read before it is proposed, and a silent root's address is read less often | Four requests of a take-over |
| A run whose id was drawn a moment ago has no keeper to look for | One of a start's five round trips |
| A first root's folder isn't synced where the store has all that matters | Three of a start's five syncs |
| No line of progress while there are no events | A waiting root's last requests |

| One run of each, with all changes together | Before | After |
|---|---|---|
| The first command, with 1,200 open: median, slowest 1% | 0.46 s, 0.82 s | 0.31 s, 0.39 s |
| The same with 3,000 open | | 0.58 s, 0.80 s |
| The whole fleet's idle requests a second, with 20, 1,200 and 3,000 open | 127 with 1,200 | 8 with each |
| The last of 2,000 new roots | 22.4 s | 25.3 s |

Both targets are still missed. All but 45 ms of a start pass before the root asks for an engine, and that part grows with the open
runs, for a reason that hasn't been found. The take-overs gained nothing. The store took 88 s of processor time for them, and not the
300 s that were guessed above. No more than 18 cores were busy, so something else takes turns. That machine also waited for its host's
processors, for 83 s in all.

[Ten thousand roots](ten-thousand-roots.md) has what was found later.
