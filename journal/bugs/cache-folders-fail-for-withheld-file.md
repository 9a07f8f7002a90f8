# cache-folders-fail-for-withheld-file

Status: fixed

- **Found by:** a model, testing the fix of `cache-folders-retry-failed-test`.
- **How it showed:** A Makefile builds a library once, by a stamp in one of its `cache_folders`. If a wildcard of `keep` matches
  that library, every run after the first fails for lack of it, though nothing has changed. It worked in 0.3.0.
- **Cause:** The library was withheld, and its stamp came back.
- **Fix:** That of [cache-folders-notes-outlast-product](cache-folders-notes-outlast-product.md).
- **Test:** `checks/cases/cache-folders-fail-for-withheld-file`.
- **Cost:** As there.
