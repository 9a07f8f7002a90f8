# cache-folders-keep-secrets

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A tool notes its token in one of its `cache_folders`. A pull request that is given no secret, and
reads main's cache, finds it.

**Cause.** Any version that a run could read came back, whatever secrets it had been made with.

**Fix.** A version has keyed hashes of its secrets and of those of its ancestors. Another scope needs the same values,
and its own scope secrets in the same variables. Looking for the secret in the files would miss one that a tool has
packed.

**Test.** `checks/cases/cache-folders-keep-secrets` and `secrets::tests` in `crates/folders`.

**Cost.** A pull request without main's secrets starts empty once. Speed not measured.
