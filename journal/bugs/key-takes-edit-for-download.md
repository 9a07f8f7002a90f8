# key-takes-edit-for-download

Status: open
Part: 1

- **Found by** a model, testing the fix of `same-key-ignores-new-upload`.
- **How it showed.** An uploaded file is changed or added, and now has the name and the bytes of one of a run's outputs, though
  no download went to its folder. `submit --key` gives the old build, with exit 0.
- **Promise.** SVC-2.
- **Likely cause.** `Contents::remove_downloaded` (crates/service/src/contents.rs) excuses a match below any folder, since the
  service isn't told where downloads go.
- **Test.** `checks/open-bugs/tests/key-takes-edit-for-download`, which is expected to fail.
