# reclaim-hits-unrelated-hosts

Status: fixed
Class: B
Group: 19

- **Found by** a model.
- **How it showed.** A run waits for the one large host, which is full. After 30 s the orchestrator makes a third run, which
  works only on another host, give engines back. That frees nothing of use, so it goes on without end, and that run's
  commands restart again and again.
- **Likely cause.** crates/orchestrator/src/backend/hosts/placement.rs:249 gives `among` as all engines.
  scheduler/reclaim.rs:65 and :92 pick the run with the most, wherever they are, and each release clears `pressed_at`, so it
  is asked again 250 ms later (read).
- **Elsewhere.** The "youngest" stuck run there, idle engines, the warm stock and dormant engines (`end_runner_for`) are
  chosen by the same `among` (read). other-engine-suspends-deadline.
- **Fix.** Only runs with engines that hold what is lacking are asked, and they are told which. Work is thrown away only where its room would go to the request. Dormant engines are chosen alike. See [the rule](../rule-holders.md).
- **Test.** `a_wait_for_one_host_costs_the_runs_on_others_nothing` (crates/orchestrator/tests/model/holders.rs), and `only_an_engine_that_would_help_is_given_back` (crates/fleet/tests/broker.rs).
