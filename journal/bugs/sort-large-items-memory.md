# sort-large-items-memory

Status: fixed

- **Found by:** a model, testing stress. A model worked on the fix.
- **How it showed:** Sorting 70 items of 3 MB took 108 of 64 MiB, and 62 of 1.2 MB ended as `over_limit`.
- **Cause:** A merge opened 32 runs, or all, whatever the size of their blocks.
- **Fix:** A merge takes as many neighbours as fit in half the sorter's share, and at least two, in as many passes as that
  needs.
- **Test:** `large_items_are_sorted_in_narrow_merges` (crates/cli/tests/runs/meanings/memory.rs).
- **Cost:** More passes over the disk for large items. Speed not measured.
