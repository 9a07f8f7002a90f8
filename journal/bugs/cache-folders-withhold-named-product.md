# cache-folders-withhold-named-product

Status: fixed

- **Found by** a model, testing the fix of [cache-folders-ship-unmade-product](cache-folders-ship-unmade-product.md).
- **How it showed.** A tool adds what has changed to an archive that `keep` names in full. After a source was added, the run saved
  an archive with only the changed member, with exit 0. A build that makes a named library once, by a stamp, failed after any edit.
  No release had this.
- **Promise.** CACHE-6, CORE-1.
- **Cause.** `Visit::restore` in crates/folders/src/visit.rs took named products out of the folders whenever it dated every input
  now, but left the tool's notes of them.
- **Fix.** A named product comes back whenever the `cache_folders` do. After an attempt that left it untouched, the next gets only
  the dependencies.
- **Test.** `checks/cases/cache-folders-withhold-named-product`.
- **Cost.** That second attempt builds everything. Not timed.
