# link-into-wildcard-folder-dangles

Status: fixed

- **Found by:** a model, reading the users of `cache_folders` after it took wildcards.
- **How it showed:** A warm run saved a kept link to a file that isn't kept, and succeeded. A cold run, or one that names the folder
  in full, refuses that link.
- **Cause:** What tells inputs from a command's work compared the names as plain paths, so a file that came back by a wildcard passed for an input.
- **Fix:** It asks the code that matches those names.
- **Test:** `a_kept_link_to_what_came_back_by_a_wildcard_is_refused_and_one_to_an_input_is_not` (crates/cli/tests/runs/contract/cache_versions.rs).
- **Cost:** None.
