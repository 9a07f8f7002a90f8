# download-refuses-link-beside-tree

Status: fixed

- **Found by:** a model, testing the service's clients.
- **How it showed:** A program has `write_files("o")` and `write("o/logs/b")`, and the submitter's `o/logs` is a link to a
  folder. `run` succeeds, but `submit --download .` fails, though it is to follow links as far as each output's own folder.
- **Cause:** The archive didn't say where other outputs start inside a tree, so every folder there was taken for the tree's.
- **Fix:** It marks a folder in a tree that is an output itself, or holds only the way to others. The submitter's link is
  followed there, and nowhere else in the tree.
- **Test:** `a_link_in_a_trees_folder_is_followed_only_for_other_outputs` (crates/cli/tests/service/downloads.rs).
- **Cost:** Such a folder has a pax comment in the archive, which earlier clients ignore.
