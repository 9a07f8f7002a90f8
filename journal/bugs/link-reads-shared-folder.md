# link-reads-shared-folder

Status: fixed

- **Found by** a model, as what remained after the fix of [default-link-reads-outside](default-link-reads-outside.md).
- **How it showed.** A link in a tree that `read_files` read gave a file of mode 644 that was protected only by a folder
  which also held the tree.
- **Cause.** Whether a link might leave the tree was guessed from modes, hidden names and signs of a checkout. Each guess
  that was tried either refused `in/day.log -> ../real/day.log` or let a key through: the two can be the same bytes on disk.
- **Fix.** The guesses are deleted. No link gives content from outside the glob's fixed folders, unless `links_to` names the
  folder where it ends.
- **Test.** `a_link_gives_content_only_from_the_globs_folders_and_those_that_are_named`, in
  `crates/cli/tests/runs/meanings/globs.rs`.
- **Cost.** A program that reads through such links fails by name until it has `links_to`, also in a stored run.
