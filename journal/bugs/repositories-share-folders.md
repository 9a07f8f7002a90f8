# repositories-share-folders

Status: fixed

- **How it showed.** One program builds many repositories with `read_git`. One passes with a package that only another has declared.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `they_are_kept_apart_by_the_repositories_that_the_run_reads`, in `crates/cli/tests/runs/contract/cache_folders.rs`.
