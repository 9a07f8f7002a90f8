# other-engine-suspends-deadline

Status: open
Part: 2
Summary: A step waits for a host that another run fills. `--deadline` never comes while any engine of its own run works, even on a host that the step could never use. With a `live` server there, the run waits without end.

- **Found by** a model.
- **How it showed.** A step waits for a host that another run fills. `--deadline` never comes while any engine of its own run
  works, even on a host that the step could never use. With a `live` server there, the run waits without end.
- **Likely cause.** crates/orchestrator/src/backend/hosts/placement.rs:249 describes the rivals as all engines, on whichever
  host. crates/fleet/src/broker/deadline.rs:19, :71 and :95 then excuse the wait for any of the run's, even a pinned one
  (read).
- **Elsewhere.** broker/scarcity.rs (`relieve`) gives back the run's own later items on such hosts (read).
  reclaim-hits-unrelated-hosts.
- **Tried.** Nothing yet.
- **A fix to try.** Have `queued` name the engines that are on suitable hosts.
- **Mind.** under `--capacity` or a quota, any working engine of the run that counts toward it still excuses the wait,
  whatever its tags (CORE-11). So do a paused root and the wait for an earlier attempt (ORCH-11).
- **Test.** `checks/open-bugs/tests/other-engine-suspends-deadline`, which is expected to fail.
