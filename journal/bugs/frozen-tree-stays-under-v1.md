# frozen-tree-stays-under-v1

Status: open
Class: B
Group: 11
Summary: Under cgroup v1, a dormant engine is killed with its guard, its sweeper and what started it. Its frozen command stays, with its lock, until some run on that machine next sweeps.

- **Found by** a model.
- **How it showed.** Under cgroup v1, a dormant engine is killed with its guard, its sweeper and what started it. Its frozen
  command stays, with its lock, until some run on that machine next sweeps.
- **Likely cause.** under v1 a frozen process takes no signal, and only the processes of
  crates/os/src/supervise/unix/trees.rs:74 thaw it.
- **Elsewhere.** none seen.
- **Tried.** Nothing yet.
- **A fix to try.** with that freezer no fix is possible, since nobody is left to thaw. Once the freeze is sure, send SIGSTOP
  to all and thaw the group: stopped processes can be killed. The script needs cgroup v1.
- **Test.** `checks/open-bugs/tests/frozen-tree-stays-under-v1`, which is expected to fail.
