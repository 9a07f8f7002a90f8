# cache-folders-partial-output

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** A tool notes what it has built in one of the `cache_folders`, and writes its products to `dist`, as
an incremental `tsc` does. The notes come back without `dist`. So the second run makes only what has changed, and gives
that as the whole output, with exit 0.

**Cause.** Only half of what a success had left came back, and nothing noted the rest.

**Fix.** A version lists the paths that it gave. An attempt that lacks one is lost, and the next starts empty. A `once`
or `live` command starts empty at once if it would have to make such a path.

**Test.** `checks/cases/cache-folders-partial-output`.

**Cost.** A tool whose notes hide missing products, or whose products get new names, runs twice. Speed not measured.
