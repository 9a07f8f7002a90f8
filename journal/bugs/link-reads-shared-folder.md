# link-reads-shared-folder

Status: open

- **Found by** a model, as what remains after the fix of [default-link-reads-outside](default-link-reads-outside.md).
- **How it showed.** A link in a tree that `read_files` reads gives a file of mode 644 that is protected only by a folder
  which also holds the tree, if no name on the way to it is hidden.
- **Cause.** Folders that hold both ends of a link aren't asked.
- **Tried.** They now are if the way has a hidden name, such as `.ssh`, `.git` or `.env`, which covers where tools keep
  secrets. Asking them always refuses `in/day.log -> ../real/day.log` in any private home or temporary folder, which must
  work. On disk that link can't be told from a stranger's.
  Sparing only the folder just above the tree would refuse `../../real/day.log`, and still give all that lies beside a
  checkout. The link that must work and the one that must not can be the same bytes on disk, so only a new option could
  part them.
- **Test.** `meanings::globs::a_link_gives_no_hidden_file_that_a_folder_around_the_tree_protects`, in
  `crates/cli/tests/runs`. It covers the part that is mended.
  The rest is `checks/open-bugs/tests/link-reads-shared-folder`, which is expected to fail.
- **Cost.** Links into a hidden folder beside the tree, such as git-annex's, fail in a private folder unless the glob starts
  above both ends. Speed not measured.
