# Rolling upgrades

**The problem.** Every process had to be of one version, so an upgrade needed a second fleet or stopped all runs.

**What stays exact.** The engines' wire and the plan of a run change with most releases, and keeping them compatible would mean
keeping old meanings. So a run keeps its release, and only the small JSON protocols cross releases: runs and hosts to the
orchestrator, a replica to a root, and a root's briefing. Those have a `protocol` number, which added fields don't change.

**Where the old program comes from.** Only the last option was built.

| Option | Verdict |
|---|---|
| Old hosts stay until their runs end | A long run would hold the upgrade up, and the loss of the last old host would fail it. |
| The root sends it, or the bucket holds it | Hosts may have another system, and whoever can write to the bucket could run code as the service. |
| Always keep a copy, or a hard link | A copy costs each short-lived process its whole size, and `cp` over the program would change a link. |
| `--releases DIR`, which the systemd units give | Chosen. |

The release is not one of an engine's needs, since those are stored, and users' quotas match them. It goes with each launch. Warm
engines are of the orchestrator's release, so other runs start cold during an upgrade.

A replica starts roots of its own release and earlier ones, and never later ones, since it would drop what it doesn't know of
their submissions. Orphans go first to replicas that can start them.

**What reading the code for a real second build turned up.** An earlier replica failed on any row whose release it had no name
for. PostgreSQL refuses a prepared `SELECT *` once a column is added, and the replica would have kept that statement for good. A
root whose reply had a new variant would have passed for silent, and been replaced.

**The test.** `checks/replicas/build-later` builds version 99.0.0, with a migration. A model upgraded two orchestrators, two hosts
and three replicas under eight clients. None of 52 runs failed but by its own exit code. Six that spanned the upgrade kept 0.3.0 on
their roots and engines, though their roots were killed afterwards. The later build has the same wire and messages but for its
version, so a real release must still be tried against the one before.

With `--roots-on-hosts` it passed at the first try, with 63 runs and no broken promise. The check first had to learn to kill the
roots on hosts, and not only those on replicas.
