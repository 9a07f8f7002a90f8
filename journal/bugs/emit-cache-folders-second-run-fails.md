# emit-cache-folders-second-run-fails

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** With `emit` in `cache_folders`, a command that removes complete files as it goes failed in its second
run.

**Cause.** The fix of emit-gives-stale-cache-folders held the series, so no file was complete.

**Fix.** A file that is only held may be removed, and is still given.

**Test.** `attempts::emitted::a_folder_may_be_opened_up_and_a_held_series_may_lose_its_complete_files`, in
`crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
