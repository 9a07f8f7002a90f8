# silent-host-leaves-no-trace

Status: fixed
Class: C
Group: 14

- **Found by** a model, on 0.5.0, with [`page-says-no-run-waits`](page-says-no-run-waits.md).
- **Cause.** By reading, the list has only the hosts that the orchestrator is in touch with.
- **Fix.** The orchestrator remembers a host that went with engines on it. The service lists it as `silent` until it joins again, or no run has an engine there.
- **Test.** `checks/cases/silent-host-leaves-no-trace`.
