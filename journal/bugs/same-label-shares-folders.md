# same-label-shares-folders

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** Items with one label share their `cache_folders`, so one is tested in the environment that another made.

**Cause.** The folders were keyed by the shown name, in which a label replaces the number.

**Fix.** The key has the items' numbers too. So has that of `same_path`.

**Test.** `attempts::surroundings::items_with_one_label_have_their_own_cache_folders`, in `crates/cli/tests/runs`.

**Cost.** All stored folders start empty once, and an item that moves in its list starts empty though its label is the same.
Speed not measured.
