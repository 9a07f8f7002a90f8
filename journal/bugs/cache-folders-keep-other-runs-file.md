# cache-folders-keep-other-runs-file

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `keep` has a wildcard in one of the `cache_folders`, and the product's name has the version in it.
After the version changes, the run's outputs also hold the product of an earlier run, made from other sources.

**Cause.** `keep` walked the folder with all that had come back.

**Fix.** What a wildcard or folder of `keep`, or anything in `keep_optional`, matches is withheld. A failure whose files
are taken runs again from empty if one of them is an earlier run's. See `../products-of-kept-folders.md`.

**Test.** `checks/cases/cache-folders-keep-other-runs-file`.

**Cost.** Those files are made again in every run. Speed not measured.
