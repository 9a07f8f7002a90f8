# cache-folders-fail-for-withheld-file

Status: open
Part: 3

- **Found by** a model, testing the fix of `cache-folders-retry-failed-test`.
- **How it showed.** A Makefile builds a library once, by a stamp in one of its `cache_folders`. If a wildcard of `keep` matches
  that library, every run after the first fails for lack of it, though nothing has changed. It worked in 0.3.0.
- **Promise.** CACHE-6.
- **Likely cause.** `Products::withheld_from` in crates/folders/src/products.rs takes the library out and leaves the stamp.
  `check_products` in crates/commands/src/attempt/lasting.rs lets the failure stand, and the next run picks the same version. It
  shares its cause with `cache-folders-notes-outlast-product`.
- **Test.** `checks/open-bugs/tests/cache-folders-fail-for-withheld-file`, which is expected to fail.
