# page-has-no-files

Status: fixed

- **Found by** a model.
- **How it showed.** An output came only in a tar archive of all, which was empty for a run outside its own folder.
- **Fix.** See [files one by one](../files-one-by-one.md).
- **Test.** "each output can be found…", in the browser.
