# cache-folders-ship-unmade-product

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A commit renames the product in its Makefile, while `keep` still names the old one in full, inside one of the
  `cache_folders`. A clean build fails for that. This one saves the product of the earlier commit, with exit 0.
- **Promise.** CORE-1, CACHE-6 (docs/cache.md: "Products are this run's").
- **Cause.** `Products::withheld_from` in crates/folders/src/products.rs lets a path in `required` come back, as "never
  left over", and `doubt` accepts it after a success although inputs have changed and the command has not touched it.
- **Fix.** A named product stands untouched only if nothing has changed. Otherwise the command runs again with only its
  `dependency_folders`.
- **Test.** `checks/cases/cache-folders-ship-unmade-product`.
- **Cost.** A change that leaves a named product as it was, as one to a README does, costs a second attempt, which builds
  everything. Not timed.
