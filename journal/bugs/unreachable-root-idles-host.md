# unreachable-root-idles-host

Status: fixed
Class: B
Group: 19

- **Found by** a model.
- **How it showed.** One run's engines can't reach its root. The healthy host that started them counts as failing for as long
  as that run goes on trying, so another run waits for a full host instead, and ends as `no_engine` beside an empty one.
- **Likely cause.** crates/orchestrator/src/backend/hosts/health.rs:61 and :82 mark the host as failing for all runs after
  one run's failures. placement.rs:164 then prefers a full host, and each trial after a rest goes to the same, older run
  (read).
- **Elsewhere.** A run whose release fails to start, or whose root has just died (read).
- **Fix.** A host rests only for the runs that have failed there, and for all when a further run fails. Their retries don't use up the others' trial. Until then others go there last, with one engine at a time, so a broken host costs one more run a start.
- **Test.** `a_host_that_has_failed_one_run_still_serves_another_that_has_no_room_elsewhere` (crates/orchestrator/src/backend/hosts/placement.rs).
