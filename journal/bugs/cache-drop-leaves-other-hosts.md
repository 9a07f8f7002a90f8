# cache-drop-leaves-other-hosts

Status: fixed
Class: A
Group: 15

- **Found by** a model, and opened again by one that reviewed the limits.
- **How it showed.** After `cache drop`, an idle host kept its copies of the dropped content.
- **Cause.** A host heard the number of drops only from a run.
- **Fix.** An engine notes beside its copies where their cache is. `host`, `orchestrator` and `serve` read the number there as they start,
  and then every 2 s on a disk and every 30 s in a bucket, for as long as they have copies.
- **Cost.** Two threads in each of those, and one request to a bucket for each host and team every 30 s.
- **Left.** [drop-misses-host-without-access](drop-misses-host-without-access.md).
- **Test.** `checks/cases/cache-drop-leaves-other-hosts`.
