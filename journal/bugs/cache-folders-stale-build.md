# cache-folders-stale-build

Status: fixed

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** With `cache_folders`, a build whose `stdin` has changed, or that has a new header which hides an old
one, gives the old product.

**Cause.** Streams were no part of the comparison, and a new input dated only itself and its folder.

**Fix.** With a new input, `stdin` or `pipes`, every input is dated now.

**Test.** `checks/cases/cache-folders-stale-build`.

**Cost.** Such a run rebuilds all that is made from its inputs. Speed not measured.
