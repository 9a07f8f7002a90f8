# sudo-process-outlives-lease

Status: open
Part: 2
Summary: A command of an ordinary user runs a job under `sudo`. Its engine is killed. The job goes on writing long after the lease, beside its replacement, and the run succeeds without a word of it.

- **Found by** a model.
- **How it showed.** A command of an ordinary user runs a job under `sudo`. Its engine is killed. The job goes on writing
  long after the lease, beside its replacement, and the run succeeds without a word of it.
- **Likely cause.** (read) crates/os/src/supervise/unix/trees.rs:220-222 drops the errors of `kill`.
- **Elsewhere.** not tried: a timeout with `retries`, a group's next run, and a delegated cgroup v2, where `cgroup.kill`
  should end it.
- **Tried.** Nothing yet.
- **A fix to try.** such a process can't be killed. But the guard can know that it lives, and tell its host, so that the run
  fails and names it. That can't help on a machine that is cut off.
- **Test.** `checks/open-bugs/tests/sudo-process-outlives-lease`, which is expected to fail.
