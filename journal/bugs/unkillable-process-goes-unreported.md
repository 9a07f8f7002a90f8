# unkillable-process-goes-unreported

Status: open
Class: B
Group: 20
Summary: A job under `sudo` outlives the lease unnoticed, if its machine is cut off or is a pod. Promise 5.

- **Found by** a model, on 0.5.0.
- **More** is in [sudo-process-outlives-lease](sudo-process-outlives-lease.md).
- **Test.** None yet.
