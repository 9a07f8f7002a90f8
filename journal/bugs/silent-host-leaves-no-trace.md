# silent-host-leaves-no-trace

Status: open
Class: C
Group: 14
Summary: A host whose agent is killed or frozen vanishes from Hosts, although a run's engines go on there.

- **Found by** a model, on 0.5.0, with [`page-says-no-run-waits`](page-says-no-run-waits.md).
- **Cause.** By reading, the list has only the hosts that the orchestrator is in touch with. No fix was tried.
- **Test.** `checks/open-bugs/tests/silent-host-leaves-no-trace`, which is expected to fail.
