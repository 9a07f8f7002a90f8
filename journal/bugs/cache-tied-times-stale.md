# cache-tied-times-stale

Status: fixed

**Found by** a model, testing commands.

**How it showed.** The cache's key can't tell "equal times" from "the later path is newer". After `touch parser.y`, a cached
`make` gives the result in which parser.c wasn't made again.

**Cause.** The key had only the files' order by time and then by path.

**Fix.** It also says which times are equal. Breaking ties when the files are laid out was rejected: `make` would then
rebuild what a release's archive has made already. So was counting times within a second as equal, which stays wrong for a
quick `touch`, and which a hit's new dates can't reproduce.

**Test.** `attempts::surroundings::the_cache_tells_equal_times_from_a_later_path_that_is_newer`, in `crates/cli/tests/runs`.

**Cost.** It caused [cache-misses-fresh-checkout](cache-misses-fresh-checkout.md). Speed not measured.
