# storm-of-globs-memory

Status: fixed

- **Found by:** a model, testing stress. A model worked on the fix.
- **How it showed:** 100 items that each listed a large folder took twice `--memory` while they waited for engines.
- **Cause:** A walk's names were never reported to the budget.
- **Fix:** A local listing asks for its names before it lists, and reports them as sheddable. A walk that sheds lists again
  from its last name. It holds no more names than the limit for one value.
- **Test:** `waiting_globs_of_a_large_folder_keep_to_the_memory` (crates/cli/tests/runs/meanings/globs.rs), and
  `a_walk_may_shed_its_names_at_any_point` (crates/filetree/tests/walks.rs).
- **Cost:** Short of memory, a folder is listed more often. The walks of `keep` are still outside the budget. Speed not
  measured.
