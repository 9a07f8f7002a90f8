# cache-folders-ignore-new-order

Status: open
Part: 1

**Found by** a model, fixing `cache-folders-reorder-inputs`.

**How it showed.** With `cache_folders`, a `make` rule from one input to another may decide otherwise than in an empty folder, if only
the order of their times has changed, or if they have one time and one of them has changed.

**Cause.** An unchanged input gets the time that it had in the version, and a changed one is dated after those that it was tied with.

**Fix.** None yet. Dating those now as well would rebuild all of a source whose files have one time, after any change. Moving times
back instead hides an input from a product that the last run didn't bring up to date.

**Test.** `checks/open-bugs/tests/cache-folders-ignore-new-order`.
