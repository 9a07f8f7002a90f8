# clean-build-takes-incremental-result

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A result that was made on top of `cache_folders` is given to a release that asks for a clean build:
to the same command with no `cache_folders`, and to `--reuse --no-cache`. Both ship the stale build, and exit with 0.

**Cause.** Keys left out `cache_folders` and `dependency_folders`.

**Fix.** They are part of the key, and `--reuse --no-cache` takes no command that has them.

**Test.** `checks/cases/clean-build-takes-incremental-result`.

**Cost.** Adding or removing a folder is a miss.
