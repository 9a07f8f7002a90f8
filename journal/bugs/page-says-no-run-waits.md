# page-says-no-run-waits

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** Hosts said "No run waits." while the orchestrator was away, and of a run that waited for an approval inside a pool.
- **Cause.** Of running runs, the list had only what the orchestrator told, and took silence for none.
- **Fix.** It reads the open approvals of running runs, and lists a run as "not known" if the orchestrator or its state doesn't answer.
- **Cost.** Each look at Hosts reads the approvals of every running run whose program has the word `approval`.
- **Related.** [`silent-host-leaves-no-trace`](silent-host-leaves-no-trace.md) is still open, and [`wait-reason-outlives-orchestrator`](wait-reason-outlives-orchestrator.md) is fixed.
- **Tests.** The last two of `crates/cli/tests/service/recorded.rs`.
