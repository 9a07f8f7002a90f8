# silent-refused-write-caught

Status: fixed
Class: A
Group: 20

- **Found by** a model, as what remains of [large-refused-write-caught](large-refused-write-caught.md).
- **How it showed.** A command reserves more room than the scratch disk has, in one request. `try` takes that for its own
  failure, whatever its log says.
- **Cause.** The system keeps no record of a refused write.
- **Opened again** by a model that reviewed the limits: no fix had been shown to be impossible.
- **Fix.** A seccomp filter shows the engine each `fallocate` of over 1 GiB first. If that would take the scratch disk below its reserve, no failure counts. See [the design](../disk-clocks-threads.md), also for the costs. What is left is [refused-request-caught-without-root](refused-request-caught-without-root.md).
- **Test.** `checks/cases/silent-refused-write-caught`.
