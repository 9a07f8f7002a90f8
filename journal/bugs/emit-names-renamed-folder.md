# emit-names-renamed-folder

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** A file that appeared in a folder just after that was renamed failed the step, under a path that never
  existed.
- **Cause.** Changes that had been read after the move still had the folder's old name.
- **Fix.** They are dropped. The folder is listed under its new name.
- **Test.** `attempts::emitted::a_file_may_appear_in_a_folder_that_has_just_been_renamed`, in `crates/cli/tests/runs`.
- **Cost.** None.
