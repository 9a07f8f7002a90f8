# links-to-names-the-link

Status: fixed

- **Found by** a model, testing the fix of [link-reads-shared-folder](link-reads-shared-folder.md). It was never released.
- **How it showed.** With `read_files("src/**", links_to: ["src/assets"])`, whoever wrote `src` could point `assets` at any
  folder, and have its files read.
- **Cause.** A name in `links_to` was resolved through the tree's own links. Naming the link is an easy mistake.
- **Fix.** A name that goes through a link in the glob's fixed folders fails the step.
- **Test.** `a_link_gives_content_only_from_the_globs_folders_and_those_that_are_named`, in
  `crates/cli/tests/runs/meanings/globs.rs`.
