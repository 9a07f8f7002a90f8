# cache-misses-fresh-checkout

Status: fixed

- **Found by** a model, testing the fix of [cache-tied-times-stale](cache-tied-times-stale.md), which caused it.
- **How it showed.** A cached command whose files came from a fresh `git clone`, or from an uncached command, seldom hit.
- **Cause.** The key says which files have equal times, and the kernel dates files by a tick, so where the ties fall is chance.
- **Fix.** `make` does give other results for other ties, so a key that leaves them out is sound only if the command never sees
  them. One rule, `Burst`, serves the key and the layout: where all of one origin's times rise with its paths, by under a second at a
  time, and aren't all equal, the key has no ties, and the files are laid out with strictly rising times.
- **Rejected.** Making close times equal hides a quick `touch`. Breaking all ties rebuilds what an archive has made already.
  Breaking them as the files arrive needs no second pass, but spoils `touch configure.ac configure` in a tree that is older.
- **Test.** `checkouts_whose_ties_differ_share_a_cached_result_that_is_true_of_each`, in `crates/cli/tests/runs/attempts`.
- **Cost.** One more call for each tied file of a cached command or of `shared`. In a checkout, a generated file that sorts just
  before its source is now always the older, where it often was tied. A checkout that fits in one tick has a second key. Speed not
  measured.
- **Undone.** Breaking ties gave [wrong answers](cached-checkout-breaks-ties.md), so [the rule for caches](../rule-caches.md) deleted `Burst`. A fresh
  checkout misses by contract, and the test is now `checkouts_share_a_cached_result_only_if_their_ties_are_the_same`.
