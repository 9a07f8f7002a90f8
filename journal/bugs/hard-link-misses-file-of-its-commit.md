# hard-link-misses-file-of-its-commit

Status: fixed

- **Found by:** a model, reading the commit of trees. No release had it.
- **How it showed:** On a disk without extended attributes, `write_files` failed at a hard link, saying that its file had been
  removed or replaced. For a user other than root, it also failed at a folder of mode 600.
- **Cause:** The files of a commit were looked at and noted together, after all of their renames. Without a label, only that note
  says that a file is the run's own. And by then each folder had its final mode.
- **Fix:** The notes are made before each hard link. A file in a folder that will be closed is noted at once.
- **Tests:** `without_labels_a_hard_link_finds_a_file_of_the_same_commit` (crates/cli/tests/runs/limits/file_systems.rs) and
  `a_tree_may_have_a_folder_that_its_owner_cannot_enter` (crates/cli/tests/runs/contract/rights.rs).
