# cache-hit-gives-no-reports

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A cached test command has `reports`. On a hit its log and files come back, but its reports don't, and
nothing says so.

**Cause.** An entry had only outputs and logs.

**Fix.** It has the reports too, with all of the run's secrets hidden, and their counts. `reports` is part of the key.
Those of a command that `--reuse` takes stay with the earlier run, as its log does.

**Test.** `checks/cases/cache-hit-gives-no-reports`.

**Cost.** Entries are larger by their reports.
