# link-reads-shared-folder

Status: open

- **Found by** a model, as what remains after the fix of [default-link-reads-outside](default-link-reads-outside.md).
- **How it showed.** A link in a tree that `read_files` reads gives a file of mode 644 that is protected only by a folder
  which also holds the tree, if no name on the way to it is hidden and the link leaves no checkout.
- **Cause.** Folders that hold both ends of a link aren't asked.
- **Tried.** They now are if the way has a hidden name, such as `.ssh`, `.git` or `.env`, which covers where tools keep
  secrets. They also are if the link leaves a checkout, which is how a stranger's links mostly come.
  Asking them always refuses `in/day.log -> ../real/day.log` in any private home or temporary folder, which must
  work. On disk that link can't be told from a stranger's.
  Sparing only the folder just above the tree would refuse `../../real/day.log`, and still give all that lies beside a
  checkout. The link that must work and the one that must not can be the same bytes on disk, so only a new option could
  part them.
- **Test.** `a_link_gives_no_hidden_file_that_a_folder_around_the_tree_protects` and
  `a_link_out_of_a_checkout_gives_no_file_that_a_folder_around_it_protects`, in `crates/cli/tests/runs/meanings/globs.rs`.
  They cover the parts that are mended.
  The rest is `checks/open-bugs/tests/link-reads-shared-folder`, which is expected to fail.
- **Cost.** Links into a hidden folder beside the tree, such as git-annex's, and one's own links out of a checkout, fail in a
  private folder unless the glob starts above both ends. Speed not measured.
