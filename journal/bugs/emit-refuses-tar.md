# emit-refuses-tar

Status: fixed

**Found by** a model, testing the fixes to commands.

**How it showed.** `tar x` into an `emit` glob failed, since it sets a folder's mode last.

**Cause.** The fix of emit-alters-tree refused any new mode for a folder.

**Fix.** Only taking a right away fails.

**Test.** `attempts::emitted::a_folder_may_be_opened_up_and_a_held_series_may_lose_its_complete_files`, in
`crates/cli/tests/runs`.

**Cost.** Such a folder may come with its earlier, narrower mode, depending on timing. Speed not measured.
