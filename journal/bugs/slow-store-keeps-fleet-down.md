# slow-store-keeps-fleet-down

Status: open
Class: B
Group: 10
Summary: If a service's bucket gets more requests than it can answer, thousands of roots on hosts lose their leases and are replaced, which keeps it overloaded. Some runs fail by `--attempts`. Keep `--concurrency` within what the store can serve.

- **Found by** [a trial with 10,000 open runs](../ten-thousand-open.md#the-first-trial-collapsed), which asked three times what its store could do. No answer was seen to be wrong, but most runs weren't followed to their ends.
- **How it showed.** Within a minute, the host that was looked at went from 1,590 roots to about 150. After 13 minutes, most of them with no new run and the last four with a host paused, a put still took 3.4 s, and 145 runs had failed.
- **Cause, from the store's traffic and the logs.** Three things feed it. When a host's pulse is late, its roots write pulses and look for fences themselves: 150 puts and 1,350 looks a second, where six hosts needed 6 of each.
  A root that has had no lease stops, and its successor costs about 40 requests. A host that can't reach the store refuses a root, which is tried again: over 50,000 times from one replica. The failures fit
  [`root-without-lease-spends-attempts`](root-without-lease-spends-attempts.md).
- **A fix to try.** Roots stand in only for an agent that is gone, and not for one that waits for the store. Take-overs and starts slow down while the store's answers do. A steady run's 9 requests a second could be halved, by putting its events in the journal's record.
- **Test.** None yet. Whether 0.4.0 does the same wasn't tried.
