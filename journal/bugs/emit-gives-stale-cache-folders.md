# emit-gives-stale-cache-folders

Status: fixed

**Found by** a model, testing commands.

**How it showed.** With `emit` inside `cache_folders`, a file that the build pruned was published, and one that it rebuilt
failed the step.

**Cause.** What was in the folder at the start counted as arrived, and so as complete.

**Fix.** With `cache_folders`, a series that starts with files is held until the end, and those files may be changed or
removed.

**Test.** `attempts::emitted::files_that_cache_folders_brought_back_may_be_pruned_and_made_again`, in
`crates/cli/tests/runs`.

**Cost.** Such a series doesn't come out early. Speed not measured.
