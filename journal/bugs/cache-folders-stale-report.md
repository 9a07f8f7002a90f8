# cache-folders-stale-report

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `reports` lie in one of the `cache_folders`, as nextest's, Maven's and Gradle's do. A pull request
that doesn't even compile is credited with the report of main's run: "2 tests passed".

**Cause.** All that was in the folders came back.

**Fix.** What `reports` matches is withheld. A success that lacks a report which its version gave runs again from empty.

**Test.** `checks/cases/cache-folders-stale-report`.

**Cost.** Tests whose tool skips them while their reports exist run each time. Speed not measured.
