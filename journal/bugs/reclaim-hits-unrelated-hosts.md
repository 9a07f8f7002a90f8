# reclaim-hits-unrelated-hosts

Status: open
Class: B
Group: 19
Summary: A run waits for the one large host, which is full. After 30 s the orchestrator makes a third run, which works only on another host, give engines back. That frees nothing of use, so it goes on without end, and that run's commands restart again and again.

- **Found by** a model.
- **How it showed.** A run waits for the one large host, which is full. After 30 s the orchestrator makes a third run, which
  works only on another host, give engines back. That frees nothing of use, so it goes on without end, and that run's
  commands restart again and again.
- **Likely cause.** crates/orchestrator/src/backend/hosts/placement.rs:249 gives `among` as all engines.
  scheduler/reclaim.rs:65 and :92 pick the run with the most, wherever they are, and each release clears `pressed_at`, so it
  is asked again 250 ms later (read).
- **Elsewhere.** The "youngest" stuck run there, idle engines, the warm stock and dormant engines (`end_runner_for`) are
  chosen by the same `among` (read). other-engine-suspends-deadline.
- **Tried.** Nothing yet.
- **A fix to try.** Ask the back end which engines hold what the request lacks, and reclaim only those.
- **Test.** `checks/open-bugs/tests/reclaim-hits-unrelated-hosts`, which is expected to fail.
