# labelled-item-cold-when-list-changes

Status: fixed

- **Found by:** a model, trying pipelines as a platform team would. A model worked on the fix.
- **How it showed:** A package lost its `cache_folders` when its place in the list changed.
- **Cause:** Items may share a label, so the step's key had each item's number too.
- **Fix:** The key has how many earlier items had the same label. See [second commits](../second-commits.md).
- **Test:** `a_labelled_item_keeps_its_cache_folders_when_its_place_in_the_list_changes`, and the one after it
  (crates/cli/tests/runs/attempts/surroundings.rs).
- **Cost:** An `each` that starts from a checkpoint doesn't know the earlier labels, so its remaining items start empty.
