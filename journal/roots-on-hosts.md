# Roots on hosts

**The problem.** Every root ran on a replica's machine, so its link and memory limited the service. More replicas with `--roots`
helped, but each held the database's password, the key to every run's secrets and four connections.

Three designs were weighed, and only the last was built.

1. **A root as an engine,** asked for in a session. The scheduler would then count it against `--capacity` and teams' shares, and
   reap it a minute after its replica's restart. Each of those rules would have needed an exception.
2. **The orchestrator starts a replica on each host.** That is little code, but it spreads the database's password over the fleet.
3. **A ticket and a tether.** The orchestrator only picks a free place. The host calls the replica back, gets one run, and starts its
   root with the code that a replica uses. That runs within the agent, since a helper beside each root would double the processes.

**A lost host.** The first idea was to start another root in the same term. But a paused host may start its root at any later time,
and that would fence the newer root, or resume a run that has been cancelled. So a replica that loses touch ends the term. The next
one then does what it does for a lost replica: it leaves alone a root that answers, looks for an ending, and names itself heir.
No new rule of recovery was needed, and the replicas check passed at the first try, with 235 runs and all 30 faults.

**Placement** draws one of all free places. To choose the emptiest host would send every try to one that fails them at once.

**What it costs.** All of a lost replica's roots now live on, and its heirs used to call each twice a second. They hold one
connection to each instead. A run is claimed before it has a place, so one that waits for a host shows as `running`.
