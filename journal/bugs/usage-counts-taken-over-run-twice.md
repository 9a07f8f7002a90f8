# usage-counts-taken-over-run-twice

Status: fixed
Part: 3
Summary: If another service takes over a run whose machine was lost, and the first service comes back, both have all of that run's engine time in `/v1/usage`. Replicas aren't affected.

- **Found by** a model, in a promise check.
- **To see it.** Two services share a bucket. Kill the first one's machine while a run works, give the state to the second with `POST /v1/take-overs`, let it finish, and
  start the first again. Each then had 7.14 s, of the 7.14 s that were used. A run that had ended at the first was parted rightly, as 3.30 and 3.40 s.
- **Likely cause.** The first ends the run as taken over, and adds up its events in the bucket, which by then have the other's roots.
- **Fix.** A service adds nothing for a run that has gone elsewhere, since the other counts all since its last ending. After a `resume` by hand, no service counts that part.
- **Test.** `a_service_that_comes_back_counts_nothing_of_a_run_that_was_taken_from_it`.
