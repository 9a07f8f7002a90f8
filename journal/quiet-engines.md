# A dead root's engines are stopped, not waited out

**The problem.** After a served root was killed, its successor asked for engines within a second or so, and then held every command for
a lease. No benchmark showed it, since they timed the new root. `served-root-loss` times the next command.

**What a root must know** to start early has three parts, and each has one witness.

| Fact | Witness | If it is missing |
|---|---|---|
| Which roots may have commands at work | The journal: `Entry::Suspects`, in `coordinator/suspects.rs` | The timer |
| Each has exited, with its guard | The service, which names its roots. Root and guard hold a lock on their `stdout` | The timer |
| Every engine that they ever had is dormant, or gone with its commands | The orchestrator's census, in `scheduler/quiet.rs` | The timer |

The timer always runs, so nothing here can make a run wait longer. An agent tells an engine by a file that names it, and SIGURG, which a
process without a handler ignores. The name matters, since a dormant process may have become another engine by then. The engine
then ends as it does at the end of its lease: protected commands freeze, and the others are killed.

**Options.** Only the last was built.

- *Engines give up when their root's port refuses them.* It needs no messages, but a firewall's reset would cost work, and the new root
  would still not know when they had stopped.
- *The end of the root's connection stands for its death.* A live root also hangs up, and it may run commands of its own. The scheduler still waits
  for that end, since it follows the root's last request.
- *Ask the orchestrator about all roots of the run.* After a restart it can't know that it has missed one. So the journal names them.
- *Journal each root's name before its first engine.* That would put a commit before every resumed run's engines. Instead the record carries
  its incarnation, and only the very next root believes it.

**Wrong guesses.**

- That `Exited` meant that an engine's commands were gone. For one that the agent had killed, it was sent without waiting for the guard. It now says
  whether the folder's lock was seen to be free, and a killed engine's guard gets 0.5 s for that.
- That an approval waited only for want of a sync. [With a `finally` there was a second cause](bugs/bucket-resume-waits-a-lease.md).

**Figures.** Seconds from the kill to the next command, over five kills, with the default lease on a busy machine:

| | Median | Worst |
|---|---:|---:|
| Before (`2ac9d065`, optimised) | 10.1 | 10.1 |
| After (a debug build, twice) | 0.17, 0.29 | 0.25, 0.33 |

With roots on hosts and the state in a bucket that is 25 ms away, the worst of four runs took 3.3 s in one trial and 1.4 s in another, both in a
debug build on an overloaded machine. In the second, 1.3 s went to starting the new root, and 0.07 s from there to its first command. A host that is
paused still cost 19.6 s, until [pulses](pulses.md).

**Checks.** The simulator's `--served` catches an answer that comes at once, and one that covers only the last root. The scheduler's model catches a
census that is opened after a restart, silence that is taken for an exit, and an exit whose guard wasn't seen.

**Left to the timer:** a `resume` by hand, a root that the service adopted or whose machine is silent, an orchestrator that has restarted,
Kubernetes and `--backend command`, Windows, and a root that has ever given up an engine of a silent host. That last doubt could expire with the
engine's lease, but the orchestrator knows nothing of leases. The census assumes that one orchestrator at a time serves a URL.
