# overlap-tests-other-commit

Status: fixed

- **Found by** a model, running two commits through one step at once.
- **How it showed.** A broken commit passed `cargo test`. Its `target` had been built at another path, so the test read the other
  run's checkout there.
- **Cause.** Runs that overlap on a machine work at different paths, and `cache_folders` came back at any of them.
- **Fix.** Folders are filed under the path that they were made at. Those of earlier releases are retired, and so are their cached
  results, since one may have been made with such folders.
- **Test.** `runs_that_overlap_get_only_folders_that_were_made_at_their_own_paths`, in `crates/cli/tests/runs/contract/cache_folders.rs`.
- **Cost.** Each path starts empty once, and has its own copy in the cache. A command asks the root one more question. Speed not measured.
