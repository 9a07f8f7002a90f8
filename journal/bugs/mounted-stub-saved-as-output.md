# mounted-stub-saved-as-output

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** `keep` excludes a file whose name has brackets, such as `[id].js`. The `mounted` files that this
would match as a wildcard are kept, rightly, but what is saved is their stubs.

**Cause.** The choice of stubs took an exclusion as a wildcard, and the walk as a name.

**Fix.** The choice ignores exclusions that could be names.

**Test.** `checks/cases/mounted-stub-saved-as-output`.

**Cost.** Such files are laid out whole.
