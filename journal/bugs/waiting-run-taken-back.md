# waiting-run-taken-back

Status: fixed

- **Found by:** a model, testing take-overs of runs that wait for an approval.
- **How it showed:** A run waits for an approval, and goes on at another service or by hand. There it is approved, and then
  cancelled before it deploys. When the first service is back, it takes the run back by itself and deploys. It likewise stops a
  live root of the other service, in the middle of its `once` command.
- **Cause:** An answer, a time-out or a cancel began a new term, which took the run as a resume does.
- **Fix:** Such a term must first become the heir of the one in which the run began to wait. With local state, the last root
  must be the service's own. Otherwise the run ends as taken over.
- **Test:** `a_waiting_run_that_went_on_by_hand_is_not_taken_back` and
  `a_waiting_run_that_went_on_at_another_service_is_not_taken_back` (crates/cli/tests/service/hindsight.rs).
- **Cost:** Two more requests to the store as a run wakes.
