# cache-folders-halve-updated-product

Status: fixed

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A build adds what has changed to an archive in one of its `cache_folders`, which a wildcard of `keep`
  matches. The next run gets the folder without that archive, so it saves one that has only the changed member, with exit 0.
- **Promise.** CACHE-6 ("start empty, or as the nearest success left them"), CORE-1.
- **Cause.** `Products::withheld_from` in crates/folders/src/products.rs, new since 0.3.0, takes products out of the
  folders but leaves the notes of the tool. `Products::doubt` then checks only that each path exists again.
- **Fix.** If anything that a version's command made doesn't come back, every input is dated now. A tool that doesn't go by times
  is left: [cache-folders-notes-outlast-product](cache-folders-notes-outlast-product.md).
- **Test.** `checks/cases/cache-folders-halve-updated-product`.
- **Cost.** Such a build remakes all that comes from its own sources in each run. Dependencies stay built. Not timed.
