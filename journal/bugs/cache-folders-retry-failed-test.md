# cache-folders-retry-failed-test

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A command tests and then packs into one of its `cache_folders`, which a wildcard of `keep` matches. When the
  test fails, the command is run again although it has no `retries`, so a flaky failure gives a green run.
- **Promise.** FAIL-1, CMD-6, CORE-8.
- **Cause.** `Products::doubt` in crates/folders/src/products.rs doubts every failure that leaves a withheld product
  unmade, which any failure before the packing does. `check_products` in crates/commands/src/attempt/lasting.rs turns that into a
  lost attempt.
- **Fix.** Only a success is run again. A command whose files are read after a failure starts empty wherever it could be doubted.
- **Test.** `checks/cases/cache-folders-retry-failed-test`.
- **Cost.** A command that fails for lack of a withheld file now fails the run:
  [cache-folders-notes-outlast-product](cache-folders-notes-outlast-product.md).
