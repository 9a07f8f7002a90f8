# new-run-misses-rebooting-host

Status: open
Class: C
Group: 19
Summary: If the orchestrator restarts while the only host of some kind is away, a run that is submitted after that and needs the host ends at once as `no_engine`. Give the orchestrator `--autoscaled` to have such runs wait.

- **Found by** a model, as what remains of [restart-forgets-absent-host](restart-forgets-absent-host.md).
- **Cause.** The orchestrator keeps the kinds of host that it has met only in memory.
- **A fix to try.** Keep them beside its key, or in the bucket of its leader's lease.
- **Test.** `checks/open-bugs/tests/new-run-misses-rebooting-host`, which is expected to fail.
