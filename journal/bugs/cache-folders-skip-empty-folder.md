# cache-folders-skip-empty-folder

Status: fixed

- **How it showed.** A Makefile makes an empty folder or a named pipe outside its `cache_folders`, under a stamp inside them. The next
  run gets the stamp without it.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `they_come_back_only_if_the_success_left_nothing_outside_them`, in `crates/cli/tests/runs/contract/cache_folders.rs`.
