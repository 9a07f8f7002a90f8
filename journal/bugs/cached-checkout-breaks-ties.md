# cached-checkout-breaks-ties

Status: open
Part: 1

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** With `cache: true`, a source that has the same time as a file generated from it is dated later, so
`make` generates that again.

**Cause.** The ties of a fresh checkout are down to chance, so a cached command gets its files with none, and the key
says so.

**Fix.** None yet. The key must stand for what the command is given, so keeping the ties puts them in it, and fresh
clones then seldom hit: see `cache-misses-fresh-checkout`. Nothing tells a chance tie from a meant one.
`shared-files-lose-ties` was the other half.

**Test.** `checks/open-bugs/tests/cached-checkout-breaks-ties`.
