# cached-checkout-breaks-ties

Status: open
Part: 1
Summary: A generated file and its source have the same time, so `make` leaves it alone. With `cache: true`, or with `shared` and no cache at all, the source is dated later, and `make` generates it again.

**Found by** a model, testing the caches of 0.3.0.

**How it showed.** With `cache: true`, a source that has the same time as a file generated from it is dated later, so
`make` generates that again.

**Cause.** The ties of a fresh checkout are down to chance, so a cached command gets its files with none, and the key
says so.

**Tried.** Measuring what keeping the ties would cost. The key must stand for what the command is given, so it would have them.
Five clones of one commit, with 1,784 files compared, had five patterns of ties, so none would have hit. That brings back
`cache-misses-fresh-checkout`, and so wasn't built. Nothing tells a chance tie from a meant one. `shared-files-lose-ties` was
the other half.

**Test.** `checks/open-bugs/tests/cached-checkout-breaks-ties`.
