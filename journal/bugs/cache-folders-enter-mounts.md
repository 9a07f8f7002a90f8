# cache-folders-enter-mounts

Status: fixed

**Found by** a model, testing others' leads.

**How it showed.** A folder that a failed command left mounted inside its `cache_folders` was emptied by the next run.

**Cause.** Scanning and restoring the folders went into what was mounted there.

**Fix.** A scan refuses a mount point, so the folders are neither saved nor brought back.

**Test.** `attempts::lasting::what_is_left_mounted_in_a_cached_folder_is_neither_saved_nor_changed`, in
`crates/cli/tests/runs`.

**Cost.** None known. Speed not measured.
