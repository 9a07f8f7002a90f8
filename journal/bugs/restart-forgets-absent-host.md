# restart-forgets-absent-host

Status: open
Class: B
Group: 19
Summary: If the orchestrator restarts while the only host of some kind is rebooting, an accepted run that then gets a new root and needs that host ends at once as `no_engine`, with all of its deadline left.

- **Found by** a model, in 3 of 3 runs, with a run that waited for an approval. Without the restart it waits for the host and succeeds. So does a root that is older than the restart.
- **Promise.** ORCH-1: "A restart of the orchestrator fails no run". ORCH-6 ends a run at once only for a need that no host has ever met.
- **Cause.** `offers` (crates/orchestrator/src/backend/hosts/mod.rs) is kept only in memory, and `refusal` is permanent 3 s after the last new kind has joined. The scheduler excuses only sessions that are older than itself (`born_ms`, scheduler/mod.rs), and a served run's new root has a new one. By reading, queued runs, a standby's take-over, and runs that are resumed after a loss of power, where hosts boot at different speeds, meet the same.
- **A fix to try.** Make no refusal permanent until the orchestrator has led for as long as the run's deadline. Or go by when the run was accepted, and not by its root's age.
- **Test.** `checks/open-bugs/tests/restart-forgets-absent-host`.
