# late-link-hides-clash

Status: fixed

- **Found by:** a model, testing connectors.
- **How it showed:** An output's missing folder became a link before it appeared, and the run overwrote a file that it read,
  with exit 0.
- **Cause:** The missing part of the path was claimed as it was spelt. A glob's missing base wasn't made canonical at all.
- **Fix:** See [after-writes-through-old-link](after-writes-through-old-link.md). A glob's base is canonical as far as it
  exists.
- **Test:** `a_missing_folder_that_becomes_a_link_hides_no_clash` and
  `a_glob_of_a_missing_folder_behind_a_link_clashes_with_what_is_written_there` (crates/cli/tests/runs/saving/places.rs).
- **Cost:** None. Speed not measured.
