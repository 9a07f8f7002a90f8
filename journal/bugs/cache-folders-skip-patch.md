# cache-folders-skip-patch

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A Makefile patches a source in place, and notes that with a stamp in one of its `cache_folders`. The next run
  gets the stamp beside the unpatched source, so it builds without the patch and exits with 0, though nothing has changed. A clean
  build, and a folder of your own, are both right.
- **Promise.** CACHE-6, CORE-1 (docs/cache.md: "as in a folder of your own").
- **Cause.** `Visit::send` in crates/folders/src/visit.rs notices that the command rewrote an input, but only has that
  input dated now next time. The version still comes back, with its note that the rewriting is done. It should be refused as one
  with a removed input is, or all inputs be dated now.
- **Fix.** A version whose command changed or removed an input is unsound, as one whose input has gone is.
- **Test.** `checks/cases/cache-folders-skip-patch`.
- **Cost.** Such a command gets only its `dependency_folders` back. Inputs that it touched are hashed again.
