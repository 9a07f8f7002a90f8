# s3-glob-reads-cache

Status: fixed

- **Found by:** a model, testing plain use.
- **How it showed:** A glob over a store's folder that held the `--cache` gave the cache's entries as the user's files.
- **Cause:** Only a cache on a disk was marked.
- **Fix:** A process puts an empty `.offshoot-folder` in a cache's folder before its first write there. A glob looks for that in
  folders called `results-1` or `durations-1`.
- **Test:** `a_glob_passes_over_a_cache_in_the_store_but_not_a_folder_that_looks_like_one`
  (crates/cli/tests/runs/transfers/listings.rs).
- **Cost:** Up to two more puts for each run, and a request for each folder of such a name. An earlier release's cache is marked
  by this one's first write to it. Speed not measured.
