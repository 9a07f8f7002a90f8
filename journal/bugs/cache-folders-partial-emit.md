# cache-folders-partial-emit

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A tool that skipped what its `cache_folders` showed as done declared only the rest for `emit`, and
the run gave that as the whole output.

**Cause.** As for `cache-folders-partial-output`, but emitted files may be gone by the end, so no list of them can be
compared.

**Fix.** With `emit`, only `dependency_folders` come back.

**Test.** `checks/cases/cache-folders-partial-emit`.

**Cost.** Such a command always builds from nothing.
