# cache-folders-skip-relink

Status: open
Part: 1

- **Found by** a model, testing `cache_folders`.
- **How it showed.** A Makefile changes an input that is a link, as with `ln -sf prod config`, or the mode of an input, and notes
  that with a stamp in one of its `cache_folders`. The next run gets the stamp beside the unchanged input, and builds with the
  wrong file or mode, with exit 0.
- **Promise.** CACHE-6, CORE-1 (docs/cache.md: "Nor is a version used whose command changed or removed an input").
- **Likely cause.** `Visit::send` in `crates/folders/src/visit.rs` marks an input `REWRITTEN` only if it is a plain file whose
  bytes differ. `Hashes::is_touched` in scan.rs knows no links, and modes aren't compared. A remainder of
  `cache-folders-skip-patch`.
- **Test.** `checks/open-bugs/tests/cache-folders-skip-relink`, which is expected to fail.
