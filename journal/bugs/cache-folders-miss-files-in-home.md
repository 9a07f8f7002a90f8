# cache-folders-miss-files-in-home

Status: fixed

- **How it showed.** A Makefile installs into `$HOME` or `$TMPDIR`, with stamps in one of its `cache_folders`. The next run packs only
  what has changed, with exit 0.
- **Fix.** See [the rule for caches](../rule-caches.md).
- **Test.** `checks/cases/cache-folders-miss-files-in-home`.
