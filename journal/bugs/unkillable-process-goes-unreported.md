# unkillable-process-goes-unreported

Status: open
Class: B
Group: 20
Summary: A job under `sudo` outlives the lease unnoticed, if its machine is cut off or is a pod. Promise 5.

- **Found by** a model, on 0.5.0.
- **More** is in [sudo-process-outlives-lease](sudo-process-outlives-lease.md).
- **Cause.** The guard tells of such a process only once it has failed to kill it, and by then nobody may hear.
- **Not tried.** Telling the root of it while the lease holds, so that a silent engine's attempt fails and isn't replaced. That takes a
  message in the core, and a look at every process before each renewal.
- **Test.** `checks/open-bugs/tests/unkillable-process-goes-unreported`, which is expected to fail.
