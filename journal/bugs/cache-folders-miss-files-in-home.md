# cache-folders-miss-files-in-home

Status: open
Part: 1
Summary: A Makefile installs into `$HOME` or `$TMPDIR`, with stamps in one of its `cache_folders`, and the script packs what was installed. The next run packs only what has changed, with exit 0. With a prefix in the working folder it is right.

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A Makefile installs into `$HOME` or `$TMPDIR`, with stamps in one of its `cache_folders`, and the script
  packs what was installed. The next run packs only what has changed, with exit 0. With a prefix in the working folder it is
  right.
- **Promise.** CACHE-6, CORE-1 (docs/cache.md: if a file "was left outside the folders", "every input is dated now").
- **Likely cause.** `Products::list` in `crates/folders/src/products.rs` looks for such files only below `work/`. A remainder of
  `cache-folders-still-partial`.
- **Tried.** Treating those files like the ones that are left in the working folder, by putting `HOME` there. `cargo build` then
  compiled from nothing in each of three runs, since it leaves `~/.cargo/.global-cache`. So that fix ends the manual's own
  incremental build, and any with a log in `$TMPDIR`, and wasn't made. Nothing tells such a file from one that a stamp stands
  for.
- **Test.** `checks/open-bugs/tests/cache-folders-miss-files-in-home`, which is expected to fail.
