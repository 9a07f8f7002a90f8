# untar-forgets-early-folder

Status: fixed

- **Found by** a model, testing the fix of [untar-depth-first-folders](untar-depth-first-folders.md).
- **How it showed.** An archive listed all of its folders, and then its files. Through a `filter`, a folder of mode 700 was
  saved as 755, and the run succeeded.
- **Cause.** `untar` forgot a folder's mode once it had left that folder.
- **Fix.** Where a step may drop the folders, it remembers those narrower than 755, by a hash of their paths.
- **Test.** `files_that_come_long_after_their_folder_get_its_mode`, in `crates/cli/tests/runs/meanings/archives.rs`.
- **Cost.** With over 4,000 such folders it stops saving its state. Past 262,144, a file in an unlisted folder fails it.
