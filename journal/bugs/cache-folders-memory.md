# cache-folders-memory

Status: fixed

**Found by** a model, testing under stress.

**How it showed.** The lists of cache_folders are outside the budget and each command may take all of --memory for them, so
a few at once pass it.

**Cause.** Each command had all of `--memory` for its lists, twice, for as long as it ran.

**Fix.** The lists are on the disk while the command runs, and an engine brings back or saves one command's folders at a
time. Inputs and kept files share the limit. The list of a `shared` tree is on the disk too.

**Test.** `attempts::lasting::the_lists_of_several_commands_folders_fit_in_memory`, in `crates/cli/tests/runs`.

**Cost.** Commands on one engine take turns to fetch and save. Speed not measured.
