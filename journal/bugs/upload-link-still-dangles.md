# upload-link-still-dangles

Status: open
Part: 1

- **Found by** a model, testing the fix of `upload-leaves-link-dangling`.
- **How it showed.** A glob with `optional: true` has a link among its fixed folders, and the upload lacks what that leads to.
  `run` finds the files, but `submit` finds none, with exit 0. A link that leaves the upload and comes back by name does the same.
- **Promise.** SVC-9.
- **Likely cause.** `check_links` (crates/cli/src/commands/submit.rs) looks only at programs with `links_to`, which neither of
  these links needs.
- **Test.** `checks/open-bugs/tests/upload-link-still-dangles`, which is expected to fail.
