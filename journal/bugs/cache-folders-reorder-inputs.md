# cache-folders-reorder-inputs

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `parser.c` is checked in, and is older than `parser.y`, so `make` makes it anew. If it differs from
the last run's and `parser.y` doesn't, `cache_folders` date it after `parser.y`. So the out-of-date file is built, and
the run exits with 0.

**Cause.** A changed input was dated after all unchanged ones, even those that came with later times.

**Fix.** Those are dated now as well, in their order. `cache-folders-ignore-new-order` is what is left.

**Test.** `checks/cases/cache-folders-reorder-inputs`.

**Cost.** In a fresh clone, whose times rise with the paths, all inputs after the first changed one are rebuilt. Speed
not measured.
