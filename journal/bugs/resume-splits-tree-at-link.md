# resume-splits-tree-at-link

Status: fixed

- **Found by:** a model, testing the fixes of sinks.
- **How it showed:** A link on the way to a `write_files` folder was turned before a `resume`, which exited with 0 with half
  of the tree in each target.
- **Cause:** Each root looked the folder up anew.
- **Fix:** The folder that a link led to is journalled with the first files. A later root goes on there, if it is still there
  under that name.
- **Test:** `a_resumed_tree_goes_on_where_its_first_files_are` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** A new kind of journal entry. Speed not measured.
