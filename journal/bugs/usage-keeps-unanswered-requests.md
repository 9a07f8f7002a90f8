# usage-keeps-unanswered-requests

Status: fixed
Part: 3
Summary: If a run ends with no engine after its orchestrator was away, `/v1/usage` keeps the seconds that its requests waited, although `run_finished` has 0.

- **Found by** a model, in a promise check, in 2 of about 240 runs: 4.05 and 2.22 s. Both were cancelled before their first engine.
- **To see it.** Submit a run just as the service with its local orchestrator is killed, and cancel it once that is back, while other runs have every place.
- **Likely cause.** `engine_time` counts a request until the orchestrator says that it is queued, so the figure can fall. A `run_finished` with no engines has no `kinds`,
  so those of the last `engine_time` stand.
- **Fix.** Every root that knows its totals gives `kinds`, even if empty.
- **Test.** `the_time_of_a_request_is_taken_back_if_no_engine_came`.
