# host-loss-overloads-survivors

Status: open
Class: B
Group: 17
Summary: With 250 roots for each core, a host's loss overloads the others, so that their roots are replaced too.

Found by a model, on ten machines.

**How it shows.** Five hosts of 8 cores held 10,000 open runs, which is 250 roots for each core. One was paused. Half of its 1,979
runs had new roots after 21 s, and some had none after 70 s. Two more hosts fell silent meanwhile. The runs were not seen to their
ends, so it is unknown when the fleet recovers. With 5,000 open, the last had a root after 16 s, and no other root died.

**Cause.** 2,000 waiting roots take 3 of a host's 8 cores, and a take-over 70 to 100 ms of one. With 500 more roots each, the hosts
fall behind. Their own roots then lose their leases, and have to be taken over too.

**Tried.** A machine takes over at most eight runs at once for each core. That didn't prevent it. The next step would be a waiting
root that wakes less often. [Ten thousand roots](../ten-thousand-roots.md) has the figures.

**Test.** None, since one machine's threads hold only about 4,000 roots.
