# unreachable-root-idles-host

Status: open
Class: B
Group: 19
Summary: One run's engines can't reach its root. The healthy host that started them counts as failing for as long as that run goes on trying, so another run waits for a full host instead, and ends as `no_engine` beside an empty one.

- **Found by** a model.
- **How it showed.** One run's engines can't reach its root. The healthy host that started them counts as failing for as long
  as that run goes on trying, so another run waits for a full host instead, and ends as `no_engine` beside an empty one.
- **Likely cause.** crates/orchestrator/src/backend/hosts/health.rs:61 and :82 mark the host as failing for all runs after
  one run's failures. placement.rs:164 then prefers a full host, and each trial after a rest goes to the same, older run
  (read).
- **Elsewhere.** A run whose release fails to start, or whose root has just died (read).
- **Tried.** Nothing yet.
- **A fix to try.** Count a host as failing only for the runs that have failed there, until two have.
- **Test.** `checks/open-bugs/tests/unreachable-root-idles-host`, which is expected to fail.
