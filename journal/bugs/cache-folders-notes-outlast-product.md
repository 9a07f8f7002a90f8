# cache-folders-notes-outlast-product

Status: open
Part: 1

- **Found by** a model, fixing the caches.
- **How it showed.** A tool notes by content, in one of its `cache_folders`, what it has put in a product that doesn't come back.
  It then makes that product with only the changed part, with exit 0, or fails for lack of it.
- **Promise.** CACHE-6, CORE-1.
- **Likely cause.** `Visit::restore` in crates/folders/src/visit.rs dates every input now, which such a tool ignores, and `doubt`
  in products.rs sees only that the path exists. Refusing such versions would end it, and leave no cache to any build with a
  wildcard or a report.
- **Test.** `checks/open-bugs/tests/cache-folders-notes-outlast-product`, which is expected to fail.
