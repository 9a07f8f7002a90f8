# submit-fails-at-own-dangling-link

Status: open
Part: 3

- **Found by** a model, testing the fix of `upload-link-still-dangles`.
- **How it showed.** A glob with `optional: true` goes through an uploaded link to a folder that hasn't been built yet. `run`
  finds no files and succeeds, as `submit` did in 0.3.0, but `submit` now fails.
- **Promise.** SVC-9.
- **Likely cause.** `check_links` (crates/storage/src/uploaded.rs) isn't told which links dangle for the submitter too.
- **Test.** `checks/open-bugs/tests/submit-fails-at-own-dangling-link`, which is expected to fail.
