# took-includes-outage

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** A run of 3 s that ended while the service was stopped "took 26.1 s".
- **Cause.** `finished_at` is when the service notes the ending.
- **Fix.** A run also has `ended_at`, the time of its root's ending, which its row already had. The page and the metric go by that. `finished_at` isn't
  back-dated, since expiry, groups and notices count from it.
- **Test.** `recorded::a_run_that_ends_while_the_service_is_away_has_ended_then_and_is_kept_from_the_return`.
