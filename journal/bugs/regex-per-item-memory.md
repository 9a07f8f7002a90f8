# regex-per-item-memory

Status: fixed

- **Found by:** a model, testing stress. A model worked on the fix.
- **How it showed:** 300 items that each filtered by `\b\w{40}\b` took 705 MiB.
- **Cause:** Each item's lambda compiled the pattern for itself.
- **Fix:** A process has one compiled pattern for each text that is in use.
- **Test:** `the_items_of_an_each_share_a_compiled_pattern` (crates/cli/tests/runs/meanings/memory.rs).
- **Cost:** Patterns are still outside the budget, so many different large ones can pass it. Speed not measured.
