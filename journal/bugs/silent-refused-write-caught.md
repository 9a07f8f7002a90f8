# silent-refused-write-caught

Status: open
Class: A
Group: 20
Summary: A command that reserves more room than the scratch disk has, in one request, fails in a way that `try` takes for its own fault. Ask for `disk`, which reserves the room.

- **Found by** a model, as what remains of [large-refused-write-caught](large-refused-write-caught.md).
- **How it showed.** A command reserves more room than the scratch disk has, in one request. `try` takes that for its own
  failure, whatever its log says.
- **Cause.** The system keeps no record of a refused write.
- **Tried.** Judging by what a parent can see, and tracing the writes: see
  [full-scratch-leaves-no-trace](full-scratch-leaves-no-trace.md).
- **Why it stays.** The kernel keeps no record of a refused write, and the words of a log are no evidence: see [log-text-ends-run](log-text-ends-run.md).
- **Not tried.** A seccomp filter on `fallocate` alone. Without root it needs `no_new_privs`, which stops `sudo` in commands, and the guard would
  have to make each such call itself.
- **Offered.** `disk`, which reserves the room.
- **Opened again** by a model that reviewed the limits: no fix had been shown to be impossible.
- **Test.** `checks/open-bugs/tests/silent-refused-write-caught`, which is expected to fail.
