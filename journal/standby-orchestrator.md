# A standby orchestrator

**The problem.** An orchestrator keeps no state, so a restart costs seconds. But when its machine was lost, no run got an engine
until somebody brought up another at the same address. Two at once would grant the capacity twice, and stop each other's engines.

**Who decides.** Only the last option was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| The two watch each other | A cut between them makes two leaders. |
| A majority of three | It needs a third machine, and a wait after each restart, since none has a disk. |
| Hosts check an epoch | Pods and clouds have no hosts, and two leaders could each keep half of them. |
| A row in PostgreSQL | An orchestrator would need a database, and a fail-over can lose the row's last writes. |
| One object in a bucket, replaced only if unchanged | Chosen. Replicas need a bucket anyway, and their roots stop without it too. |

The holder leads for 4 s from before each write, and another waits 5 s from after it first read that write. A missing object is
waited out too, since it may have been removed from under a leader. The scheduler checks the lease before each batch, so one that
wakes from a pause grants nothing. Each stay as leader has its own runtime. Dropping the service alone would have left a cloud's
queued calls running.

**How clients find it.** A run gave a silent connection up after 20 s, which alone misses the target of 10 s. Pinging each second
would be 10,000 messages a second at full load, and dropping a connection after 3 s would turn a busy leader's delay into a storm of
reconnections. So a run whose pong is 1 s late keeps its connection, and dials the other addresses. Only a leader completes a TLS
handshake, so that needs no new message. A paused leader's system still accepts connections, so each address is retried on its own.

**Result.** With five runs waiting, their commands started 8.1 s after the leader's machine was paused, in a debug build. Of that, 5 s is
the lease, and 3 s the wait for hosts and runs that a capacity needs.
