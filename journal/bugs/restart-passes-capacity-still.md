# restart-passes-capacity-still

Status: open
Class: B
Group: 19
Summary: An orchestrator restarts while a host and the root on it are away for 6 s, which is within the lease. It grants their capacity to another run, so twice as many engines work as `--capacity` allows.

- **Found by** a model.
- **How it showed.** An orchestrator restarts while a host and the root on it are away for 6 s, which is within the lease. It
  grants their capacity to another run, so twice as many engines work as `--capacity` allows.
- **Likely cause.** crates/orchestrator/src/backend/hosts/mod.rs:28. It gathers for 3 s, and never takes an excess back.
- **Elsewhere.** quotas (read).
- **Tried.** Nothing yet.
- **A fix to try.** give the newest engines back when those that return put it over its capacity.
- **Mind.** never take back an engine with a `once` or `live` command, since a restart fails no run (ORCH-1).
- **Test.** `checks/open-bugs/tests/restart-passes-capacity-still`, which is expected to fail.
