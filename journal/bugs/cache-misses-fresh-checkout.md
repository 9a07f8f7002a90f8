# cache-misses-fresh-checkout

Status: open

- **Found by** a model, testing the fix of [cache-tied-times-stale](cache-tied-times-stale.md), which caused it.
- **How it shows.** A cached command whose files come from a fresh `git clone`, or from an uncached command, seldom hits.
- **Cause.** The key says which files have equal times, and the kernel dates files by a tick, so where the ties fall is chance.
- **Why the fix stays.** It costs time, and the bug that it mends gave a wrong result.
- **Considered, and not built.** `make` does give other results for other ties, so a key that leaves them out is sound only if the
  command sees other times than its files have. Making close times equal hides a quick `touch`. Breaking all ties rebuilds what
  an archive has made already. The narrowest rule found: where all of one origin's times rise with its paths, by under a second at a
  time, and aren't all equal, lay the files out with strictly rising times and leave the ties out of the key. That needs a pass over
  the laid-out files, and care with `shared` and `cache_folders`.
