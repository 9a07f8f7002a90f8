# restart-forgets-absent-host

Status: fixed
Class: B
Group: 19

- **Found by** a model, in 3 of 3 runs, with a run that waited for an approval. Without the restart it waits for the host and succeeds. So does a root that is older than the restart.
- **Promise.** ORCH-1: "A restart of the orchestrator fails no run". ORCH-6 ends a run at once only for a need that no host has ever met.
- **Cause.** `offers` (crates/orchestrator/src/backend/hosts/mod.rs) is kept only in memory, and `refusal` is permanent 3 s after the last new kind has joined. The scheduler excuses only sessions that are older than itself (`born_ms`, scheduler/mod.rs), and a served run's new root has a new one. By reading, queued runs, a standby's take-over, and runs that are resumed after a loss of power, where hosts boot at different speeds, meet the same.
- **Fix.** A root says how long ago its run was accepted, or first began. The lack of a host is never final for a run that is older than the orchestrator. Left open: [new-run-misses-rebooting-host](new-run-misses-rebooting-host.md).
- **Test.** `checks/cases/restart-forgets-absent-host`.
