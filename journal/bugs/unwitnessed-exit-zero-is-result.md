# unwitnessed-exit-zero-is-result

Status: open
Class: A
Group: 4
Summary: A command that gets SIGTERM by its own process id, and answers by exiting with 0, has its cut output saved and cached. Cancel the run, or signal its engine or agent.

- **Found by** a model.
- **How it showed.** As what remains after the fix of [shutdown-exit-zero-is-result](shutdown-exit-zero-is-result.md).
- **Cause.** Such an exit looks like any other: the answer of `waitid`, the pending signals in `/proc` and `ru_nsignals` are the same.
- **Elsewhere.** A command that was expected to end within 10 ms gets its witness only then, so that one is the younger, and is
  signalled a moment after it. With no cgroup of version 2 there is none, and only the guard's own signal counts.
- **A fix to try.** None is known short of tracing each command's signals.
- **Test.** `checks/open-bugs/tests/unwitnessed-exit-zero-is-result`, which is expected to fail.
