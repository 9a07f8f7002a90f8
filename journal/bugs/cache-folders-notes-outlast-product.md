# cache-folders-notes-outlast-product

Status: fixed

- **Found by:** a model, fixing the caches.
- **How it showed:** A tool notes by content, in one of its `cache_folders`, what it has put in a product that doesn't come back.
  It then makes that product with only the changed part, with exit 0, or fails for lack of it.
- **Cause:** A version came back without some of what its run had made. Every input was dated now, which such a tool ignores.
- **Fix:** Only the `dependency_folders` of such a version come back. A missing report doesn't count, since it tells only of its
  own run.
- **Test:** `checks/cases/cache-folders-notes-outlast-product`.
- **Cost:** A command gains nothing from `cache_folders` if a wildcard or folder of `keep` matches a product, or if it leaves a
  file outside them. The log names that file. Speed not measured.
