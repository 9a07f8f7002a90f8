# What hosts hold, and what is given back

The orchestrator acted on less than it could know. It took engines back by kind though it knew their hosts, counted only what one
agent had started, and never looked again at a limit or a disk. A model made these choices by reading, and measured none against another.

**Each host reports what it holds, limits are checked against that sum, and only an engine whose end helps is given back.**

| Question | Chosen | Rejected |
|---|---|---|
| Whose work goes for a waiting request? | An engine whose end alone makes room, or one on the host where room is kept for an essential request. | Any holder. A small engine's place on another suitable host goes straight back to its run, which is the same loop. |
| When does a called runner lose its place? | When its root says that its patience is over. | When its host has gone: that misses a hung engine, and hits one whose agent only restarts. When its root asks for any engine: that may be for another step. |
| Whose engines count on a host? | Those that the agent finds under its own name, unless their agent still takes engines. | All in the scratch folder: hosts that share a machine on purpose would lose their shares. Hosts by name alone: a killed agent has no connection. |
| How much of an excess goes? | No more than this orchestrator has granted. | All of it: a restart with a lower `--capacity` would throw work away. |
| What disk is offered? | The most that has been free. | A measurement after the sweep: a host would join late, and adopted engines would still count twice. |
| When is the lack of a host final? | For a run that was accepted under this orchestrator. | Only after it has led for a deadline: a misspelt tag would cost five minutes on each new fleet. |

Whether stuck runs are deadlocked is still judged over all engines of the kind, since a holder may wait for a run on another host.
Warm engines still give way by kind.

Every new field is optional, and an agent sends its survey only if it is welcomed to, so the protocol's number stays. A root of 0.5.0
isn't asked unless it has a holder, but then chooses the engine itself, and it never says that its patience is over.
