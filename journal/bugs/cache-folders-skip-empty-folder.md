# cache-folders-skip-empty-folder

Status: open
Part: 1
Summary: A Makefile makes an empty folder or a named pipe outside its `cache_folders`, and notes that with a stamp inside them. The next run gets the stamp without the folder, and packs an archive that lacks it, with exit 0.

- **Found by** a model, testing the fix of `cache-folders-skip-relink`.
- **How it showed.** A Makefile makes an empty folder or a named pipe outside its `cache_folders`, and notes that with a stamp
  inside them. The next run gets the stamp without the folder, and packs an archive that lacks it, with exit 0.
- **Promise.** CACHE-6, CORE-1.
- **Likely cause.** `Products::list` in crates/folders/src/products.rs notes only the files and links that were left outside.
  Noting every empty folder would cost the cache to builds that leave one by the way.
- **Test.** `checks/open-bugs/tests/cache-folders-skip-empty-folder`, which is expected to fail.
